# The ends of a drain, and the pause under load

**The problem.** Besides its pages, a drain has a head, a tail, and a fixed cost for each move. [around-the-transfer.md](around-the-transfer.md) has the earlier work.
**The changes here gained little.** They took 0.3 s off the head of one large guest. No aim for a drain's time or for the median pause was met.

Figures are single runs on an idle machine of 32 cores, with libvirt 11.3, unless they say otherwise. Such runs vary by about 4%, and median pauses by 20 ms.

## The timeline

`bench/libvirt/timeline` prints this. These are milliseconds from the command, at ccd7a5ce, before the changes.

| | `large-domain` | `one-host` | `domains`, 20 Gbps | `tiny-160` |
|---|---|---|---|---|
| planned | 407 | 142 | 144 | 77 |
| first order, last order | 536 | 318, 9,419 | 301, 303 | 187, 6,187 |
| Prepare, each | 625 | 838 | 664 | 901 |
| last cold page | 6,052 | 10,721 | 9,463 | 7,104 |
| last handover | 6,356 | 10,845 | 9,949 | 7,240 |
| last check | 6,660 | 10,869 | 10,006 | |
| Confirm has returned | 6,909 | 11,170 | 10,281 | 7,498 |
| the command has returned | 7,028 | 11,264 | 10,394 | 7,604 |

A pause, in milliseconds from the stop, as medians. The idle column is one guest of 2 GiB on four cores.

| | idle | `tiny-160` | `domains` |
|---|---|---|---|
| QEMU is held | 9 | 16 | 18 |
| the last pages have arrived | 12 | 16 | 39 |
| the root is sent | 19 | 26 | 50 |
| loaded and checked, and the latch is closed | 30 | 49 | 99 |
| the store, Finish and the resume | 57 | 99 | 149 |
| the quiet stop, besides | 4 | 6 | 7 |

**The roofline.** A tiny guest has no last pages, and still pauses for 93 ms under load. Nearly all of that is libvirtd, QEMU and the store, which take about twice as long on a busy machine.
So a median of 65 ms under load needs fewer steps, and not faster ones. Likewise, 55 of the 178 CPU seconds of `tiny-160` are QEMU's monitor thread, nearly all in Prepare, which `virsh migrate` pays too.

## What each change gained

| change | what it touches | before | after |
|---|---|---|---|
| The survey hashes in larger steps on more threads, and the comparison of images no longer waits for a tick | `large-domain`: its move is open, s | 0.56 to 0.62 | 0.33 |
| A short drain into one rack does not wait for hashing, and asks that rack's hosts during the survey | `one-host`: its first move is open, s. It was not timed on `large-domain` | 0.33 | 0.28 |
| A busy host sends a few small domains beside its large ones | `one-host`: the median move opens, s | 6.8 to 7.6 | 2.3 |
| | its last move opens, s | 8.7 to 9.4 | 8.9 |
| | the drain, s | 10.9 to 11.3 | 11.3, with 1.2 cores stolen |
| Sweeps follow the open offers by 128 MiB, and not the first pass by 1 GiB. They have up to 32 threads, and not 16 | `domains`, s | 10.4, 10.4 | 10.4 |
| | `large-domain`: from the handover to the commit, ms | 370, 330, 330 | 260 |
| Small RAM blocks are written straight into the destination's QEMU | loading, on four cores, ms | 7.9 | 8.4, 6.5, 7.6 |
| QEMU 10 gives up its disks by `blockdev-set-active`, which reports a failure | commands in the pause, ms when idle | two: 3.6 and 1.5 | one; not timed |
| The job's events are checked while the last pages travel | calls in series in the pause | | one fewer; not timed |
| A domain's pages cost a quarter less in plans | the plan against the drain: `domains`; `one-host`, s | 12.9 for 10.4; 14.0 for 11.0 | 9.9 for 9.5 and 9.8; 10.8 for 11.3 |

`one-host` still ends with 2.7 s in which the link is a fifth full. Why its last small moves open so late was not found. A host counts as crowded after one long pause, which ends the new rule; that is a guess.

## What lost

| option | result |
|---|---|
| Nice -15 and slices of 100 µs for libvirtd and QEMU | `domains`: 9.8 s with pauses of 124 and 258 ms (median, worst), against 10.4 s with 137 and 237. That is within the noise, and a daemon that died would leave it in place |
| `SCHED_IDLE` for the pools' ordinary work | 10.0 s with 123 and 211 ms. So pauses wait little for our own bulk work |
| A source ends its last moves one after another (`bench/variants/staggered-ends.patch`); two runs each | `domains`: 9.5 and 9.7 s against 9.8 and 9.5. The median pause was 113 and 104 ms against 118 and 117, so it deserves more runs |
| The destination's check begins with the stop, and not once QEMU is held (70166ac9) | it ended 12 to 20 ms sooner, but the last pages took as long as before. A destination that stalls then no longer finds QEMU held, on which seven tests rely |
| No question to libvirtd before Finish (70166ac9) | 0.4 ms. But a daemon that dies before a slow libvirtd answers then leaves Finish queued |

**Not built:**

- *Finish without `VIR_MIGRATE_PAUSED`* would save about 20 ms under load. The [record of events](unobserved-hosts.md#a-daemon-and-a-qemu-that-both-die-in-finish) now tells whether a guest ran in a Finish that failed, but not if libvirtd died in it. One fault could then cost a guest its memory.
- *Ending the save once the source has read its last pages,* while they still travel: about 9 ms in `domains`. A page that a device then changes would cancel the pause, unless those pages were copied first.
- *Batching the store's writes, and the twelve looks at a source's disks.* By the profile each is worth 1 to 2% of `tiny-160`. The daemons' own profile is flat.
