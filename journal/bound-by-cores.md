# At 20 Gbps the one machine is out of cores

**The problem.** `domains` at 20 Gbps took 12.6 to 13.8 s, and `virsh migrate` 9.1 to 9.7. Ten of 32 cores [seemed idle](cpu-for-each-byte.md), so we looked for a wait.

**A wrong guess.** That machine never uses more than 26 or 27 cores, even with all 16 moves at once; its scheduler seems to keep the rest idle. Only the first and the last second have cores to spare.
So a drain takes its CPU seconds over 26.5, plus about one. To match virsh it may take about 215, with the guests' own. It takes 290.

## Each pass over a byte

CPU seconds for half of `domains`: 13.9 GB of pages, of which 7.8 GB cross. This is one profile, on a busy machine. Twice its sums are within a tenth of what the idle machine's daemons take.

| pass | s | can it go? |
|---|---|---|
| source: three reads out of QEMU, for pulls, the sweep and the last check | 7.1 | A pull could stand for the sweep, which saves 2.7 with its tags. Half of this row is the kernel's walk over huge pages that tracking has split |
| destination: the write into QEMU, its sweep and local copies | 5.9 | no |
| five tags | 6.0; now 3.9 | no |
| SHA-256 | 5.7 | no; it runs at 3 GB/s, on all 16 lanes |
| codecs | 6.7 | 2.7 with the cheapest alone, which costs bytes |
| QEMU's discarded stream, at both ends | 9 | only by changing QEMU's own tables from outside. A daemon that died then could leave a domain whose next save has no memory |
| TLS and TCP, in the pools | 8 | a record layer of our own would save about a quarter |
| copies into the page cache and for early pages; faults of buffers | 5 | the faults should now be gone. Promise 5 needs the cache |
| joining huge pages | 2.5 | it can only be put off |
| the loops: destinations, sources | 17.4, 10.9 | see below |
| the rest of the daemons: waking threads, scans | 14 | |

The passes that the promises need come to about 45, or 90 for all of `domains`. Guests, QEMU, libvirt and etcd take 75 more. So the roofline is about 7.3 s, and **the aim is missed above it**.
What lies between is the handling of messages, and no single part of that is large.

## The destination's loop

It takes 4.3 µs for each page, and is three quarters busy in this drain. So one host takes in about 1.1 GB of memory a second at most, with a fifth of it zeros. That has not improved.

| share | what |
|---|---|
| 24% | TLS and TCP: each frame costs 2.4 sends and 6 reads there |
| 20% | the page store, the index and the pages in flight. Alone, the first two take 0.33 µs a page; here they wait for memory |
| 11% | waking threads, and waiting for events |
| 8% | the allocator, and reading the counters of memory. About half of this has gone |
| 3% | the lab's log of arrivals |

## What each change gained alone

*Idle* figures are single drains of `domains` on the idle machine, to and fro in one lab. Runs of the same code differ by about 10 CPU seconds.

| change | gain | kept |
|---|---|---|
| grants in batches, now [a stock](long-paths.md) | idle: the sources' loops took 15 s, for 18 to 19.5 | yes |
| tags with AVX-512 | 33 GB/s for 20; 2.1 s in the profile | yes |
| a domain's pages count for no mirror when hosts are chosen | idle: the caches got 3.2 to 3.9 GB each, for 2.8 to 4.4. Some still spill up to 1 GB, probably since the plan overstates them | yes |
| jemalloc keeps freed buffers | the profile had 4 s of faults and `madvise`. The first try missed the loop's own arena, and the second was not timed | yes |
| reading ahead of OpenSSL | 7 reads of a frame for 11. `bench-calls` on a busy machine was 7% faster in one series, and 7% slower in another | yes |
| early pages in huge pages, and twice as many; spilling 8 MiB in a job; fewer looks at KSM | not timed alone | yes |
| four threads a pool (`bench/variants/four-threads.patch`) | idle: 307 s for 328 | no: it suits eight daemons on one machine, and would slow a host of its own |
| joining huge pages 9 s later (`late-joining.patch`) | idle: 281 s for 288 | no: the work stays, and guests run on small pages meanwhile |
| both of those, two lanes, the cheapest codec, and stores that pass the processor's cache | idle: 11.5 s and 265, for 12.4 and 288 | no |
| a window of three offers | idle: the destinations' loops took 38 s for 30, since fewer messages travel together | no |
| huge pages for the whole heap | idle: 282 s for 288, and 267 for 265 | no |
| plain open addressing for the index | 0.32 µs a page, as Abseil's | no |

With all that was kept, `standard` took 36.9 s at `5fd55d0c`, in one run with seed 903. Release 0.1.0 took 35.9 to 36.9. Its worst pause was 200 ms, against 26 to 148 then. There is no figure for `wide`.
