# Threads that waited for a thread without a core

**The problem.** `domains` and `one-host` keep 25 or 26 of 32 cores busy, and `virsh migrate` 27 or 28. [Profiles of the CPU](fewer-calls.md) are flat, but show no waits.
So this time `perf` recorded each time that a daemon's thread slept, with `sched:sched_switch` and the two tracepoints of `futex`.

**The result.** The loops slept on locks for seconds in each drain, and no longer do. **The drains' times and pauses did not change by more than their noise**, and every aim of speed is still missed.

## The cause

The loop and the workers run at nice -10 with short slices, so they take a core as they wake. The pools run at nice 5.
`asio::post()` wakes the loop while it holds the loop's lock. The loop took the poster's core, and slept on that lock until the poster had a core again. On a full machine that took up to 45 ms.

## What each change gained

Seconds that all daemons' threads of one kind slept on locks, and how often. These are single runs of five domains on four cores of a busy machine, on memory that had not been touched.
The first figure is from domains of 2 GiB and a drain of 32 s. The others are from 1 GiB and 18 to 20 s, so halve the first to compare.

| change | who waited | before | after |
|---|---|---|---|
| Finished jobs reach the loop through a list without a lock, and an `eventfd` (`base/inbox.h`) | the loops | 7.4 s, 15,700 times | 0.6 s, 940 times |
| So does the ping that looks for a starved loop | the loops | 0.6 s | under 0.5 s, where that run's list ended; 0.02 s in 40 tiny moves |
| Workers get their jobs in the same way, and the loop lets go of a socket before it wakes its worker | the workers | 3.5 s, 3,100 times | 0.4 s, 900 times |
| A thread that reads the process's CPU time holds no lock that others wait for. The kernel often takes its core in that call | the pools | 15 s or more, in the long drain. That lock was known only by its address | it is no longer among the longest waits |
| A call to libvirt wakes its two threads outside the connection's lock; 40 tiny domains | all | 1.1 s, 3,200 times | 0.4 s, 1,100 times |
| Threads that need the same new huge page of the cache touch the next ones meanwhile | the pools | 38 to 43 s, three threads for each page | 9 s, 500 times. That run's memory may have been warmer |

On an idle machine of 32 cores, with its memory touched first:

| single runs: s, median and worst pause in ms, CPU s | before (a9a14a4e) | after |
|---|---|---|
| `one-host` | 11.5, 116, 230, 222 | 10.8, 133, 256, 220 |
| `domains` at 20 Gbps | 8.9 to 10.8 on another day | 10.8, 147, 224, 222, with 0.8 cores stolen; 9.9, 138, 255, 211 |
| the same, two alternating pairs | 9.5, 124, 248, 209; 9.5, 129, 196, 209 | 9.3, 122, 216, 209; 9.6, 151, 216, 219 |
| `large-domain` | 6.5 to 7.2 on another day | 7.3, 89, 89, 125 |
| `tiny-160` | 7.1 to 10.4 on another day | 7.2, 87, 184 |

**That is no gain and no loss.** The changes were not timed apart there. The alternating pairs came after the source had been closed for the release, so the changes stayed.
They may help a host with fewer idle cores than that machine has, but no run shows it.

## What lost, and wrong guesses

| option | result |
|---|---|
| That those sleeps were why cores stay idle | 25 or 26 were busy afterwards too |
| Wider windows: 100 ms of queue for 40, and pulls of 300 ms for 150 | `domains` kept 27 or 28 cores busy, and took 10.2 s for 10.8. But its worst pause was 278 ms for 224, which is near the limit. One run each, on a disturbed host. Not kept |
| That `tiny-160` ends late because some host counts as starved. Such a host got eight moves for four | 7.12 s for 7.17. No host was starved in either run, and no move rested. The runs of 8 and 10 s did not recur, so their cause is not known |

## Why `tiny-160` stays slower than virsh

Its moves start in waves of 32, and [more at once gain nothing](overload.md#counting-idle-cores). Milliseconds of CPU for each of 40 moves, on four cores:

| QEMU's monitor thread | the rest of QEMU | libvirtd | our hook | the daemons | etcd |
|---|---|---|---|---|---|
| 256 | 105 | 146 | 28 | 188 | 100 |

The first three are what [virsh pays too](cost-of-a-move.md#where-a-moves-cpu-goes), within a tenth. The monitor reads one byte at a time, and libvirt asks it 464 questions in Prepare, whatever the XML says. Gangway adds about ten short commands.
The last three are the price of the move file and of the ledger. No part of the daemons' share is over 15 ms. So to match virsh, a move would need fewer records, and not faster code.

## A staged drain on a fast link

`domains` at 20 Gbps takes 9.9 s after a staging, and so gains nothing from it. Its destinations use 131 s of CPU, against 105.
In a profile on four cores, unpacking the staged frames took 4.5 of the 24 s that were not the first touch of memory. A shared page costs [its whole frame](staging.md#the-size-of-a-frame).
LZ4 would save most of that, but store and read a quarter more. It was not built. A staging is for a drain that the cap limits.
