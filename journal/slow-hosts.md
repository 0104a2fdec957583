# Noticing a slow host, and giving its work to others

## The problem

With one of 14 destinations on a poor link and one on a poor disk, a drain of 87 s had not ended after 360. A slow host held
back more than its own guests. Its neighbour's log was mirrored on it, every round of claims waited for its shards, other hosts
fetched pages from it, and it could be the leader through which every grant passes.

This entry is about those four roles, and about how a host is found to be slow. Moves that are bound for it are redirected by
the coordinator, which uses the same verdict.

## How to tell

| option | |
|---|---|
| each role times its own calls | Four rules. A holder's reply also waits for the cap, so it is late on sound hosts too. A host that has lost its work is never timed again, so it either stays out for good or flaps |
| the leader compares delays | A busy host has longer queues than an idle one, so the one destination of a large guest would be called slow. And the leader would choose mirrors, which it must not |
| every host is probed when a drain begins | It misses a host that becomes slow later. For 1,280 hosts it costs 130 s of CPU and 20 GB of writes |
| **a host whose work waits probes itself, and two neighbours do the same** | A sound rack runs no probe. One rule serves the link, the disk and the cores |

Only the last was built; the others were rejected on these grounds, and have no measurements.

A probe counts all the work that its resource gets done while it runs, the drain's included. So it measures capacity, and a busy host
reads the same as an idle one. It must be larger than what a token bucket lets through at once: 0.1 s of CPU, 16 MiB on the disk, 32 MiB
on the link, and 300 ms at most. The faults of `scenarios/slow-hosts.toml` read as follows, on a machine of 8 cores:

| fault | here | on the neighbours | noticed after |
|---|---|---|---|
| a disk of 5 MB/s | 3 to 12 MB/s | 200 to 470 MB/s | 2 to 2.6 s from the plan |
| a link of 50 Mbps | 10 to 17 MB/s, both ways together | 140 to 230 MB/s | 2.7 to 3.1 s from the plan; twice in ten runs 4 to 6 s |
| 0.05 cores | 0.04 to 0.05 | 0.5 to 2.9 | 3 to 6 s from the fault; once 11 s |

That machine was saturated by the lab. On one with idle cores the three took about 1.5, 2 and 2.5 s.

The limits of a third, and a half to recover, were not tuned. Equal machines differ by up to two times, and such a host is left to the
choice of destinations.

## Wrong guesses

- **A host with 0.05 cores took 7 s to notice it.** Each `co_await` there costs a turn of the loop, which is hundreds of milliseconds.
  The check awaited an empty job at the end of the pool's queue, and then looked at the disk and the link before its second probe.
  Without those waits it took 2.5 s.
- **Its writer left it after 1.5 s in one run, and after 13 s in the next.** The writer does not take the leader's word, and asked the
  mirror on a new connection. A starved host needs seconds for a handshake. The question now waits at the mirror from the start, and
  is answered at the instant of the verdict: 0.3 s. For the same reason calls to such a host are abandoned, and its connections kept.
- **It was taken for dead**, in 5 runs of 9, with aborts and up to 114 resends. Under a quota its threads compete with its loop,
  whatever their priorities. Running heavy jobs one at a time brought that down only to 2 runs of 5, since the loop has a backlog of
  its own, and a ping waits behind it. So jobs now also wait for the loop, and a host that is behind sends heartbeats unasked.
  In one of those runs the slow host failed to join its leader, took its place, and then lost three sound hosts. A slow host now
  leaves the election to others.
- **Probes made an overloaded machine worse.** In `wide`, where 1,280 daemons share 32 cores, all work waits. One run took 185 s with
  probes and 124 s without, on a machine that was itself short of cores. Now a neighbour whose own work waits answers with the speed of
  that work, and runs no probe. Refusing to answer at all was tried first: a host with 0.05 cores then went unnoticed for 70 s.

## The roles

- **A mirror** is left as a lost one is, but a sync that waits goes on with the next mirror, and is not handed to repair. Mirrors are
  still chosen by name. A slow host soon has no moves, so the host after it carries one log, as before.
- **A holder** is asked last. Asking others whenever a holder is late was not built: in a full uplink every holder is late.
- **Shards** use the mark that a restarted daemon already had. They do not come back during the drain, because all claims would wait
  for one host to rebuild them, to spare each of the others a few percent of its index.
- **A leader** stops granting before it names its successor, so that one waits 150 ms, and not the 1.35 s that follow a failure.

## The result

`bench/slow-hosts` at 1e4d000, with redirects, on an idle machine of 32 cores. Every audit passed, with no abort and no resend. The
last five rows keep the scenario's slow link and slow disk, and add a third slow host once 20% of the guests have moved. Each is one run.

| | drain, s | over the first row | worst pause, ms | forecast half way, s |
|---|---|---|---|---|
| no faults | 35.0 | | 53 | 35.7 |
| `slow-hosts` as it is | 38.6, 40.2, 37.1 | 1.10, 1.15, 1.06 | 42, 58, 29 | 40.4, 42.1, 39.1 |
| the destination rack's leader has 0.05 cores | 39.1 | 1.12 | 32 | 38.6 |
| that leader has a link of 50 Mbps | 38.4 | 1.10 | 41 | 35.7 |
| a dedup server has 0.05 cores | 37.6 | 1.07 | 30 | 42.7 |
| a dedup server has that link | 36.8 | 1.05 | 29 | 35.3 |
| the holder has that link | 35.9 | 1.03 | 117 | 35.3 |

A disk was noticed 1.3 to 2 s after the plan, a link 1.8 to 2.2 s after it, and too few cores 1.3 to 3.5 s after the fault. Most of the
lost time is those seconds. In the same series `standard` took 36.4 s and `wide` 52.3 s, and neither had a slow host.

In the last row a slow host passed for recovered for 15 s, just as a neighbour's link had become slow too. Recovery is now judged against
the faster neighbour. That change came after these runs.

## What is left

- If the slow leader is the source rack's, its rack gets another, but its own guests still leave at its pace. With 0.05 cores or 50 Mbps
  they had not left after 100 s.
- A slow host must still list its pages when its shards move, and all claims wait for that.
- The bases of similar pages are fetched from the host that the source names, even if it is slow.
- When a page is not where the index says, slow hosts are asked too, since it might otherwise cross again. That can lengthen a pause.
- On a machine that is overloaded as a whole, a sound host is now and then called short of cores for a few seconds.
- A slow link cannot be told in a rack of two hosts. A verdict is forgotten when the drain ends.
- A source with a link of 50 Mbps and many open moves can lose a connection to TCP's timeouts. That move is aborted.

## The thresholds

If work waits for a host's link, disk or cores in a drain, the host runs a **probe** of at most 300 ms, which counts all the work done meanwhile. It is **slow** if two probes in
a row give under a third of what two neighbours get, until it gets half. At most half of a rack's hosts count as slow. (`rack/health/`, `rack/host_flags.h`)

A slow host has not failed, so no page crosses again. One that is short of cores runs its heavy jobs one at a time, and sends heartbeats unasked. (`base/starvation.h`)

A slow leader stops granting before it names a successor, which can therefore grant 150 ms later. A sync that waited for a slow mirror goes on at the next.
A destination that is not slow, but would finish late, loses some guests, and keeps the moves that are half done.
