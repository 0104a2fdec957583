# Fewer calls, and fewer bytes for the same CPU

**The problem.** With [workers beside the loop](data-path.md), `domains` at 20 Gbps took 10.4 to 11.0 s, and `virsh migrate` 9.0 to 9.5. It keeps 26 of 32 cores busy throughout, so CPU saved is time saved.

All figures are **single runs** on an idle machine of 32 AMD EPYC cores without AVX-512, after its memory had been touched. One commit's time varies by 0.6 s, and its CPU by 3%. "CPU" leaves out the guests' processors.

virsh has since been tuned further, to 7.5 s in `large-domain` and 10.4 in `one-host`. So the steps below leave Gangway about level with it in all three, and **every aim is missed**.

## The roofline

`domains` has 25.8 GB of pages. The passes that the promises need took these CPU seconds:

| pass | s |
|---|---|
| reading guests: the first pass, the last check, the destination's sweep, shared pages | 14 |
| SHA-256 at the destination; tags in four passes | 12; 9 |
| clearing and writing the guests' memory, and the page cache | 14 |
| the cheapest codec, both ways | 7 |
| AES-GCM; the copies of OpenSSL; TCP through the lab's links | 11; 7; 20 |
| QEMU, libvirtd and etcd | 26 |
| **all of those** | **120, or 5.3 s on the 23 cores that the guests leave** |

The cap allows 5.6 s for 13.5 GB. The uplink is idle for the first 1.0 s, and for at least 1.2 s at the end. So the aim of 7.1 s needs a full uplink, and nearly no other cost.
The other costs were 110 s: 28 in the loops, 17 in zstd and LZ4, 5 for joining huge pages, and a flat rest that is mostly the kernel's waking of threads.

`large-domain` has another limit: **the destination's disk**. Its cache may hold 4.6 GB of the 10.7 that cross, and the rest must have spilled before the last page is accepted. At 1.1 to 1.2 GB/s that takes 5.3 s.

## The steps

An offer of 1,024 pages cost 29 messages, 38 trips to a worker and 10 jobs of the pool, counted on five cores.

| step | `domains`: s, CPU, GB | its destinations' loops | `large-domain`: s, CPU, GB |
|---|---|---|---|
| before | 11.0, 236, 14.3; 10.4, 230, 14.1 | 18.9; 18.5 | 8.0, 118, 11.7; 8.9, 119, 11.8 |
| short sends, and the wait for a read, without waking the worker | 10.9, 236, 14.3 | 21.6 | |
| offers of up to 4,096 pages, fetches of 1,024, sends of 4 MiB | 11.0, 230, 14.3 | 18.5 | 8.1, 120, 11.6 |
| a window of 256 MiB | 10.5, 222, 14.3 | 17.5 | 7.8, 130, 11.4 |
| the previous line as a guess, packing in place, no going back to zstd at once, and a slow disk as a reason for zstd | | | 7.8, 124, 10.7 |
| those, and sockets' steps twice as large | 9.7, 211, 13.5 | 16.8 | |
| a large guest begins with the cheapest codec, fetched pages get it too, and records are read without a job | 9.9, 214, 13.6 | | 7.3, 126, 10.6 (with huge pages for the heap) |

The changes in each of the last three rows were not timed apart, and those commits have others' changes too. **The last row shows no gain**, although by arithmetic it should have saved 15 s.
`one-host` took 11.0 s and 229 of CPU before all steps, and 10.9 and 216 after. Its moves open late, so its uplink is idle for a third of the time.

**The previous line as a guess.** The cheapest codec now leaves out, for each line, either its zeros or what it shares with the line before. Each row is the share that is left:

| guesses | lab, ratio 2.0 | lab, 2.5 | clang's heap | Python's | QEMU's program |
|---|---|---|---|---|---|
| zeros | 0.659 | 0.592 | 0.645 | 0.564 | 0.774 |
| **zeros, or 64 bytes back** | 0.624 | 0.550 | 0.583 | 0.468 | 0.725 |
| those, or 8 back | 0.620 | 0.546 | 0.570 | 0.426 | 0.723 |
| eight distances | 0.601 | 0.524 | 0.520 | 0.378 | 0.680 |
| LZ4 | 0.583 | 0.502 | 0.356 | 0.223 | 0.461 |

With AVX2 it costs what it did, 0.11 and 0.07 s for each GB, since decoding now takes 16 bytes at a time. With AVX-512 it rose from 0.04 to 0.05 each way. A guess within the line would make decoding serial.

**Staged pages** are mostly wanted in the order in which they were stored, so `LogIndex` looks at the next slot first. For 4 GiB on five busy cores its lookups fell from 0.28 and 0.35 s to 0.05, and the loop from 1.39 and 1.52 to 1.31. They are still on the loop.

## What failed, and wrong guesses

- **That changes of thread were the loops' cost.** Trips to workers fell from 45,540 to 8,522, and the CPU did not. A send through the lab's links costs the loop as much as the trip did.
  Later, in alternate runs, `domains` took 9.8 and 9.5 s (215 of CPU each) with short sends on the loop, and 10.1 and 9.7 (220, 214) with all sends on workers. The loops had 1.2 s less in the second pair. That is no clear difference, so it stayed.
- **That offers were most of the messages.** Offers fell to 39%, but messages only to 80%. Grants are 30% of them, and acknowledgements and records another 28%. At 2 Gbps the loops take 70 s for the same pages, so much of their cost goes by the clock.
- **Prefetching the packed bytes** made the cheapest codec slower, even with those bytes out of the cache: 0.21 s for each GB, against 0.18.
- **Huge pages for the heap** (`thp:always`) gave `domains` 10.2 s and 215 of CPU, against 9.9 and 214.
- **`GOMAXPROCS=4`** took etcd from 6.6 s to 6.2, which is within the noise.

## Not built

- *A guest's own memory in place of the spill.* It would free `large-domain` from the disk. But those pages would be lost with a restart of the daemon, and a guest that joins the drain late could need one that has been overwritten. Both weaken promise 5.
- *Lending the cache the memory that a guest has not touched.* The guest may take it faster than a disk can free it.
- *A record layer of our own* would save about 7 s of the 211. The kernel here has no TLS.

## One host

`large-domain` with hosts of 48 GiB and a cap of 80 Gbps took 6.1 s and 94 s of CPU, and after all steps 5.8 and 102. In the first run its pages moved at **4.3 GB/s, which misses the aim of 6**.
The destination's loop took 3.7 s of those 4.1, and the source's 2.3. That loop's profile is flat: `InFlightPages` has a tenth, and the kernel three tenths.
