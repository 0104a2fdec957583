# The fixed cost of a domain's move, and its pause under load

**Every aim here is still missed.** 160 tiny domains took 8.1 s and 179 CPU seconds, and `virsh migrate` 4.0 s and 101. Pauses in `domains` at 20 Gbps had a median of about 150 ms.

On an idle machine of 32 cores, with libvirt 11.3. These are single runs, with a trace of every call except for the tiny domains. Admission and grants changed in between too, so no row is the gain of these changes alone.

| | before | after | aim |
|---|---|---|---|
| 160 tiny domains: s, CPU seconds | 8.1, 179 | 7.2, 165 | 4.8 |
| 24 small guests at 2 Gbps, s | 4.5 to 5.8 | 4.6 | 3.9 |
| pauses in `domains` at 2 Gbps: median, worst, ms | 75, 113 | 74, 119 | 60, 150 |
| the same at 20 Gbps | 153, 277 | 150, 236; 144, 230 | 80, 200 |
| cancelled pauses in those drains | at most 1 | 1; 2 | 0 |

## Where a move's CPU goes

Milliseconds for each of 80 tiny domains, by `perf` on 16 cores of a busy machine, before any change.

| | `virsh migrate` | Gangway |
|---|---|---|
| QEMU's monitor thread, mostly 464 questions about the processor in Prepare | 292 | 297 |
| the rest of QEMU | 172 | 131 |
| libvirtd | 204 | 267 |
| virsh, or the daemons | 33 | 305 |
| etcd: 24 entries of its log at 5 ms, and its idle cost | | 146 |
| our hook, which libvirt runs six times | | 66 |
| all, with small items | 712 | 1,238 |

So the roofline is about 650 ms, which is libvirt's. The daemons have no large item. The largest was 45 ms for reading `maps`, `smaps` and `mountinfo`.

| change | what it touches, for each move | before | after |
|---|---|---|---|
| The hook reads the UUID without `sed` and `head`. The lab's probe is loaded only into QEMU; that part was the lab's own cost, and no real host gains from it | the hook, ms | 66 | 8, on the idle machine |
| A host settles a move file without listing its assignments | entries in etcd's log | 24 | 20 |
| Threads for calls that may hang are used again | threads started | 41 | 12 |
| QEMU's mappings are asked for singly | whole lists of them, by counting in the code | about 13, with 3 in the pause | 4, with none |
| Anchors are started ahead, and get libvirt's socket in the pause | processes started in the pause | 2 | 0 |

The daemons then took 246 ms on the idle machine, and etcd 96. A move still makes about 230 calls to libvirt, and 9 writes to the store.

## A pause on a busy host

Medians in ms, after the changes. The two checks run beside the last pages.

| | 2 Gbps | 20 Gbps |
|---|---|---|
| quiet stop | 8 | 11 |
| until QEMU is held | 5 | 9 |
| the last 110 to 190 pages | 9 | 48 |
| saving, and the root | 10 | 12 |
| loading, and its check | 17 | 28 |
| the store | 5 | 8 |
| Finish and resume | 21 | 29 |

libvirt, QEMU and the store alone take about 60 ms. At 20 Gbps each message of the last pages also waits for a full loop: a grant takes 5 to 8 ms, a claim 10, and a pull 15.
The worst cases wait for a page that another move's bulk offer has claimed. In last rounds that took up to 560 ms, and promise 5 forbids pulling the page again. **That is the next thing to remove.**

| change | what it touches | before | after |
|---|---|---|---|
| QEMU 8.1 and later keep `switchover-ack`, so they never stop the guest during a slow round | until QEMU is held, worst of a drain, ms | 83 to 236 | 33, 72 |
| QEMU's own pass begins in time. It reads 1.1 to 2 GB/s, and the old rule took zero pages for pages yet to be sent | from the last move's cold pages until it converges, s | 1.06, 0.79 | 0.23 to 0.57 |
| A pause keeps 40 ms more for a domain's start, so it is cancelled before its root, and not aborted after it | the worst pause, ms | 265 to 315 | 230, 236 |

The second did not shorten the drain at 20 Gbps, where the cores are the limit: 12.3 s before, and 12.9 after. The third cancels more pauses: with 60 ms it was up to five in a drain.
Narrowing QEMU's socket only once it has caught up, widening it for the device state, and checking the disks during the load showed no gain that these runs could tell from noise.

## A nearly empty guest

`suspend_just_before_libvirtd_fails_is_undone` failed once under load, since its move had aborted seconds before the test struck. The log was not kept, so the cause is inferred.
The stream of its guest has about 517 KB. The socket, QEMU's buffer and our first read could take about 505 KB, so QEMU 7.2 might reach the end and stop the guest. The agent now reads only the header of such a stream ahead.

## What lost

| option | result |
|---|---|
| Nice -15 for libvirtd and QEMU's main threads | pauses of 147, 265 ms, against 153, 277 |
| `SCHED_RR` for those and for our loop | 131, 315 ms, and a drain of 15 s |
| cubic in place of BBR | 164 and 150 ms, against 151 and 130 |
| No rounds while QEMU catches up, if few pages are due | 200 last pages in place of 150, and QEMU still stopped in slow rounds |
| A wider pipe into the destination's QEMU (in "Let QEMU wait for our stop, and shorten the save and the load", 3fbec9f7) | sending fell by 5 ms, and the wait for QEMU grew as much |
| `GOMAXPROCS=1` for etcd | a fifth less of etcd's CPU, which is 2% of all. It would limit a large fleet's store |

**Not built:**

- *An empty QMP `transaction` in place of the quiet stop.* It waits for all disk I/O while the guest runs, and would save 8 ms. But that is undocumented, a patch to remove it has been posted, and promise 1 would rest on it.
- *Reading all of a tiny guest in its pause,* with no tracking. Only the benchmark has guests that small.
- *A hook only while a fenced domain is shut off.* Its QEMU may die while no daemon runs.
