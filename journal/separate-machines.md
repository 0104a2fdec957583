# Domains on separate machines

## The questions

One machine of 32 cores and 125 GiB leaves two questions open. All its hosts share those cores, one memory bus and one disk, and it holds seven domains of 8 GiB with their copies.

| question | the smallest cluster that answers it |
|---|---|
| 0. Do the steps of `bench/machines/` work on machines that have none of our packages, and do the faults there reach every process of a host? What does a link carry? | 8 machines of 1 or 2 cores, with `rehearsal.toml` |
| 1. With its own cores, disk and link, does a source sustain the 1.15 GB of domains' memory a second that a cap of 80 Gbps needs? How does `virsh migrate` do there, and what are the machines' own limits? | 3 sources, since the machines are unequal, and twice as many destinations, as in Halvard's drain. Each has 8 cores. `sources.toml` |
| 2. Does a full rack leave within 1.15 times the floor? Do the promises hold there through a loss of power and a partition at peak? | 32 sources and 32 destinations, with 64 domains of 8 GiB. `rack.toml` |

Each cluster also has three small control hosts.

**Both aims were missed.** A source sends 0.55 to 0.84 GB/s, and a rack takes 1.8 times its floor. No record shows a broken promise. The later runs follow, and [the release's](#the-runs-of-the-release) are last.

## The machines' own limits

They are virtual, with 8 cores and 32 GiB, and are joined by tunnels. Each set of machines was new.

| | one machine |
|---|---|
| plain TCP from each of three sources to six hosts | 330 to 820 MB/s; 560 to 750 in the last set |
| from each of 32 sources to 32 hosts | 190 to 350 MB/s, and 85 Gbps in all |
| between one pair, in eight streams | 93 to 390 MB/s, mostly under 220 |
| round trip | 2 or 3 ms; 8 to 60 under load |
| cores that a full link takes | 0.8 to 1.6 to send, and 1.5 to 2.2 to receive |
| first touch of huge pages, on all cores | 1.7 to 3.0 GB/s; over 28 if repeated at once. The hypervisor takes free memory back |
| SHA-256, on all cores | 7.5 to 11.7 GB/s |
| direct writes | 1.7 to 4.0 GB/s |

The plan has 0.31 bytes cross for each byte of memory, so 1.15 GB/s needs 360 MB/s. A source's link allows that. One pair often does not: the incompressible domain has 5.7 GB to send in 30 s.
Guests filled their memory in about 40 s under software emulation, so no quicker way was built.

## A source's speed

On one machine a round trip costs nothing. Here the first runs took three times as long as virsh, with five of a source's eight cores idle.
Each row has its own machines and several changes, so **no row shows what one change gained**. The three middle rows are of builds between commits.

| with | drains, s | core, GB | what held them up |
|---|---|---|---|
| `75b17a03` | 121.6, 115.2 | 43, 42 | Moves waited for grants for most of their time, since each was asked for after the last had been used. A lane had 512 KiB in flight, and only fast connections got more lanes. Cheap codecs were chosen beside idle cores |
| grants asked for ahead, and more and wider lanes | 98.5, 115.1 | 46, 45 | Ten redirects among healthy hosts. A move that was alone still sent 50 to 70 MB/s |
| a window that one stalled lane does not narrow | 136.8; 120.1 with two lanes | 47; 40 | Longer queues made pauses late. Four moves aborted, and each retry went to another host, which fetched its pages for 30 to 63 s |
| zstd on idle hosts, and shorter queues | 108.7; 111.9 with CUBIC in place of BBR | 38; 37 | The same aborts and redirects. **The second run refused a domain** after three late pauses. The checker's rule 37, which predated that limit, objected |
| `aa36e89a`: a move outlives late pauses, stays with the host that has its pages, and has no bulk ahead of its pause | 62.1, 62.7, 58.4 | 39 | About 1.1 GB/s crosses for 30 s, and then a few slow moves remain. Three cores are idle at each end |

`virsh migrate` moved all domains at once, with TLS and zstd at level 1. On the first set it took 39.1 s with four channels, and 44.1 with eight. That was all its tuning.
On the last set, with four, it took 73.3, 68.0 and 71.6 s. It sent 1.2 to 1.4 GB/s at first, and ended with over 20 s of one move at about 55 MB/s.

In the first profile two thirds of a destination daemon's time went to clearing new pages. A source's had no function over 10%. At `aa36e89a` a source's daemon takes 2.1 to 2.7 cores, of which its loop has 0.3 to 0.4.

**A wrong guess: that grants and lanes were the whole cause.** Mending them left the time as it was, because redirects and aborts then took over.

## A full rack

The cap of 25 Gbps is Halvard's. With two domains on a host, its floor of 48 s is less than a slow pair needs for the largest domain.
So we also tried 10 Gbps, and guessed that it would come near its floor. It did not. All three runs are of `aa36e89a`, with one seed, whose floor of 151.4 GB was worked out once.

| seconds | 25 Gbps | 10 Gbps |
|---|---|---|
| the floor | 48.4 | 121.1 |
| more pages, offers, headers and retransmissions | 4.4 | 10.3 |
| uplink idle at the start, in the middle, at the end | 2.1, 7.7, 23.7 | 1.4, 26.1, 61.2 |
| the drain; its plan | 86.3; 51.7 | 220.1; 129.3 |

Six and three pauses were cancelled and tried again. What is still open:

- **At 25 Gbps the uplink stays at 89%**, and then the largest domains end last. They had waited 33 to 39 s for grants, beside moves that had time to spare.
- **At 10 Gbps one redirect cost about 45 s.** A probe found a destination slow when a move to it had sent nine tenths of its bytes. The successor fetched them from that same host. The host's other move stayed, and ended 2 s later.
- In that run only 8 to 15 moves ran for the first 75 s, and the uplink was about 80% full.
- The run with faults was planned at 19 s, far under its floor, and began its largest domains last. Its guests had just booted, as in the other runs. The cause is not known.

## The faults

| at, s | fault | effect |
|---|---|---|
| 24, 25 | a destination and a source lose power for 8 s | Two aborts. The source's two domains boot by autostart, are named as restarted, and are moved |
| 39 | four destinations are cut off for 8 s | Four aborts |
| 69 | a destination loses power for 10 s | Its two committed domains boot there by autostart |
| 71 | the destination rack is cut off for 6 s | All 21 open moves abort. The largest ones' retries go to other hosts than those that have their pages |

One more move aborted at 98 s, because its destination did not read. All 64 domains moved in 182 s. No fault was aimed at a pause.

The judge was written by a model that wrote none of Gangway. It held 391 requests against the guests' logs, the QEMUs and libvirt.

| promise | found |
|---|---|
| 1 | Each guest's own check of its 6 GiB passed. No hash of all RAM was taken in the pauses |
| 2, 3, 4 | No two runs overlapped, and no outcome changed. Each domain ended on one host, with its autostart and its saved definition. The rack was empty when it was called safe |
| 5 | One page in 32 was followed. 23,610 of those crossed again, which stands for 755,500, and the drain reported 754,520. Without faults, none of one in 64 did |
| 6 | The fullest second that is certain had 0.87 of the cap, and 0.92 and 0.97 without faults. Samples are 50 ms apart, so they do not exclude 1.02 and 1.05 there, and give no useful upper bound with faults |

The lab's audit passed. **`tests/checker/check spread` objected twice**, by its rule 13: the two committed domains were rebooted, and not restored from an image.
That rule is for emulated guests, and a domain's memory is never saved. The checker knew a domain only by a name that begins with `linux`. It now takes the domains from the scenario.

The guests' longest pause was 298 ms. Gangway's own report has one of 305 ms.

## Twenty domains a host

The new [scheduler](scheduler.md) and [leaders](change-of-leader.md) were built for losses that only separate machines showed: unequal hosts, round trips of milliseconds, and stolen cores. One machine cannot hold the 161 GB of `scenarios/dense.toml` and their copies.

| question | the smallest cluster that answers it |
|---|---|
| 3. Does `dense` take at most 1.15 times its floor? If not, where do the seconds go? | 6 sources and 8 destinations of 8 cores, as in the runs of `b2a3326a` |
| 4. Is any domain refused when one source has half its cores? | the same |
| 5. At 15 Gbps, is it 1.3 times as fast as `virsh migrate` without a cap? | the same, and the same machines for both |

**Aims 3 and 5 were missed.** Half of the cores cost no refusal, but a source with a slow link did. Each letter is a new set of machines, so compare only within one. No machine was replaced. `limits` ran only on A, where four machines lost over two cores.

| set | build | cap, Gbps | drain, s | pause: median, worst, ms | |
|---|---|---|---|---|---|
| A | `6efbecd5` | 4.7 | 88.3 | 83, 282 | All sources ended within 2 s. The uplink was 94% full |
| A | the same | 50, going back | 103.8 | 178, 618 | Two refused, from a host whose link gave 4 to 60 MB/s |
| A | the same | 15 | over 90 | 155, 421 | Five sources ended by 52 s. The sixth lost 4.6 cores, and still had 10 domains |
| A | virsh | none | 56.5 | 124, 935 | Five sources ended by 38 s |
| B | `34edd689` | 15 | 41.8 | 135, 366 | |
| B | with 1 and 2 below, and a faster bucket | 15 | 43.5 | 130, 317 | |
| C | `913009e2`, with trials of [grants](budget.md#bytes-that-queue-in-sockets) | 4.7 | 89.8 | 90, 261 | One source had four cores |
| C | `913009e2` | 15 | 49.3 | 144, 349 | |
| C | with 25 ms of undelivered bytes | 15 | 52.3 | 134, 284 | |
| C | and 1 to 3 below | 15 | 48.8 | 125, 486 | All but one domain had moved by 43 s, but four pauses passed the limit |
| D | with the chosen limit on undelivered bytes | 4.7 | 86.9 | 86, 190 | |
| E | the merged work, with trials of that limit | 4.7 | 87.0 | 88, 237 | One source had four cores |
| E | the merged work: `5ee579e5` less one small commit | 15 | 54.5, 53.4, 58.4 | 122–135, 498 | One abort each |
| E | virsh, in between | none | 41.9, 47.2, 46.6 | 106–129, 2,488 | Four moves a source, four channels, zstd 1; not tuned further |
| F | the merged work | 4.7 | 94.3, 84.4, 110.6 | 97–136, 373 | The last refused two |

Two more runs on B moved nothing: a trial of releasing grants in parts lost them all. It had not been tried on one machine first.
The rules for domains had no objection to any record, and the checker none to the 15 drains that ended. It cannot read the record of a drain that was cancelled, which lacks the report. The runs that went back were not judged, and `collate` was not run.

### The share of the cap, by second

| run | 2 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 84 | 90 | 100 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| F, 84.4 s | 46% | 98 | 96 | 97 | 96 | 92 | 93 | 96 | 92 | 68 | | |
| F, 94.3 s | 31% | 89 | 75 | 84 | 91 | 93 | 82 | 85 | 88 | 93 | 91 | |
| F, 110.6 s | 49% | 97 | 89 | 96 | 93 | 91 | 88 | 92 | 94 | 78 | 9 | 0 |

### What is left, by seconds lost

- **A source that turns slow: 25 s, and refusals.** It had 12 domains left from 60 to 82 s. A domain spends its three stops within half a minute, since its rests end after 7 s whether or not the host has recovered. A last stop should wait for a round that was quick.
- **At 15 Gbps, the second half: about 15 s.** The uplink is about 70% full for 27 s, and then ever less. On B, the first late pauses made half of the hosts count as starved, with four moves each, of which half were in their rounds. Destinations have 2 idle cores and sources 4.
- **A busy leader: probably 7 s.** In the run of 94.3 s, the host that led the source rack lost 3 cores. On E the uplink was 98% full until the first moves ended. Then it had gaps of 100 to 400 ms in which no ask reached the destination's leader. Their cause was not found.
- **More bytes than the floor: 5 to 6 s.** The floor has neither headers, offers, the guests' kernels, nor pages that are written again.
- **The end of a drain that had an abort: 2 to 3 s** after the last commit. It is probably the count of resends.

| tried in the scheduler, at 15 Gbps | |
|---|---|
| 1. A busy host gets moves up to its slots | With 2, it gained nothing on B: 48 moves ran in place of 36, and pauses were late sooner |
| 2. A host whose moves have shown no pace yet may lose guests to an emptier one | |
| 3. A starved host runs seven moves | With 1 and 2, about 4 s on C in one run, for later pauses. Not kept |

## Before release 0.3.0

The old records show that each source's link stops for about 0.3 s in every 2.3 s, once its first guests have left. It does so under `virsh migrate` too.

| question | the smallest cluster that answers it |
|---|---|
| 6. What do the machines do in those stops? What fills a destination's cores at 15 Gbps, and what takes 3 s at the end of a drain that had an abort? | 6 sources and 8 destinations, as before. The stops and the cost of first touch exist only there |
| 7. What does `dense` take with the release's source: three times under each cap, against `virsh migrate`, and once with half of one source's cores? | the same |

### Why the uplink has gaps

**The cause is the machines' hypervisor, and Gangway's leader spreads it.** Their kernel hands free memory back every 2 s, through virtio-balloon. While it does, the machine's link nearly stops.
A source frees memory with each guest that leaves, so this begins with its first commit. We sampled the kernel's threads every 50 ms or so, in one drain at 15 Gbps:

| | in those moments | otherwise |
|---|---|---|
| share of the time, on five sources (the sixth had lost no guest yet) | 4 to 10%, once in 2.2 s | |
| what that source sent, MB/s | 51 to 83 | 155 to 196 |
| what the other five sent, if it did not lead the rack | 666 to 774 | 733 to 787 |
| what the other five sent, if it led | 585 | 767 |

The first guess was the probes of links, which last as long. They come at other times. Every grant passes the source rack's leader, so its stop is everybody's, while `virsh migrate` loses only that host's.

**No budget can make up for such a stop.** A byte counts against the cap until a second after its delivery. Say that the leader stops for 0.25 s in every 2.25 s, and that a byte takes 0.03 s.
Each byte of the cap can then be used twice between two stops, and its third turn falls into the next. So at most 2 / 2.25 of the cap crosses, which is 89%, however quickly senders catch up. The aim of 1.15 needs 95%.
The run of 94.3 s had 87%, and the run of 84.4 s had a leader whose stops were short.

| option | |
|---|---|
| Let senders catch up after a gap | Not built. By that sum it gains 1.4 points, and the burst comes back as a gap in every later second, where pauses would meet it |
| Senders hold grants for longer, while the cap is ample | Tried at 15 Gbps, in turns of 2.2 s within two drains. With today's 40 ms the uplink was 73% and 61% full; with 100 ms, 73% and 57%; with 280 ms, 66% and 62%. No gain |
| The leader's own guests leave last | Not built. It would suit only these machines, and makes that host the slowest source |
| Switch off the balloon | Not tried. It is how their owner shares memory |

### What else was looked at

These three drains ran at 15 Gbps, on machines that `gate` would have replaced. No change for speed came of them.

| set | drain | the worst source |
|---|---|---|
| G | cancelled at 90 s, with 19 domains left | lost 4.7 cores throughout, and moved one domain. Four destinations lost over two |
| H, with the trial of longer grants | 55.7 s; four sources had ended by 37 s | lost about 3 cores |
| H, the same | cancelled at 90 s, with one domain left | lost 4.7 cores for 50 s |

- **A destination's profile is flat.** In G it was idle for half of the samples. Clearing new pages had 6.5%, SHA-256 2.5%, and no other function of the daemon over 2.1%.
- **The count of resends takes 2.0 s** after a drain that had an abort: 0.6 to ask the sources, 1.0 to exchange 22 million fingerprints, and 0.3 to sort them. An abort for a late pause should cause no resend.
  But the replies that would tell of one may be lost with that move, so the count stays.
- **A host's own probe may make its pause late.** Ten of 51 pauses beside a probe were late, against 26 of 262 in the seconds around one, and 18 of 679 elsewhere. Hosts probe when they are in trouble anyway, so that is no proof.
- **A source that has lost over half of its cores cannot meet a limit of 300 ms.** In G, QEMU alone took 77 to 242 ms to stop.

### The runs of the release

All are of `0c0549a7`, with default settings, on one new set of machines. `gate` named two, which were replaced. A second `limits` then showed a third with 2.2 stolen cores, which stayed.
Each run booted its guests anew. These are all the runs on that set, in their order. Times are from the command to its return, and pauses are from the guests' logs.

| cap, Gbps | drain, s | core, GB | pause: median, worst, ms | hosts that lost over two cores | |
|---|---|---|---|---|---|
| 4.7 | 84.9 | 45.8 | 86, 627 | 0 | Five pauses passed the limit |
| 4.7 | 92.9 | 46.1 | 100, 323 | 1 | Three destinations were called slow. One source's last four domains ended 4 s after the rest, and closing took 3 s |
| 4.7 | 86.2 | 45.9 | 84, 401 | 2 | |
| 4.7 | 84.3 | 45.8 | 83, 219 | 1 | One source had four cores |
| 15 | 45.5 | 51.1 | 121, 374 | 0 | |
| virsh | 44.9 | about 68 | 142, 993 | 0 | Four moves a source, four channels, zstd 1; not tuned further |
| 15 | 44.5 | 52.2 | 105, 322 | 1 | |
| virsh | 53.7 | about 68 | 162, 652 | 1 | |
| 15 | 66.1 | 53.3 | 124, 331 | 4 | One abort. One source still had 12 domains at 46 s |
| virsh | 57.4 | about 68 | 165, 1,026 | 2 | |

**Both aims are missed, so `two-racks` has not run.** The median is 1.17 times the floor. At 15 Gbps the medians differ by 1.18 times, but the three pairs by 0.99, 1.21 and 0.87.
These figures are better than those of sets E and F. **That is the machines' doing**: nothing that bears on these drains' speed has changed.
No domain was refused. The rules for domains objected to no record, and the checker to none of Gangway's seven. `collate` was not run.

| share of the cap, at second | 2 | 10 | 20 | 30 | 40 | 50 | 60 | 70 | 80 | 84 | 88 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 84.9 s | 51% | 98 | 97 | 95 | 97 | 93 | 95 | 97 | 94 | 34 | |
| 92.9 s | 27% | 97 | 98 | 96 | 93 | 94 | 95 | 95 | 94 | 58 | 32 |
| 86.2 s | 39% | 97 | 95 | 93 | 85 | 91 | 93 | 90 | 96 | 95 | |
| 45.5 s, at 15 Gbps | 56% | 88 | 89 | 48 | 27 | | | | | | |
