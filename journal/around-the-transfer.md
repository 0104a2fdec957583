# The start and the end of a large move

**The problem.** In `large-domain` at 20 Gbps on 32 cores, the uplink was idle for 2.6 s at the start and 1.3 s at the end. The floor is 3.4 s.

Unless a figure says otherwise, it is from four cores of a busy virtual machine, for both hosts and the store, with libvirt 11.3. The domain there uses 4 GiB and writes 30 MB/s.
The cores limit that drain, and the first touch of memory varies its CPU by a tenth. So each change is judged by the step that it touches.

## The timeline

One run of the whole 16 GiB on those four cores, after the changes below.

| step | ms | bound by |
|---|---|---|
| the survey | 490 | hashing pages that have changed |
| the destination's checks, and the order | 190 | a probe of its QEMU's devices: 90 |
| from the order to the first offer | 85 | Begin |
| Prepare, and defining the domain | 830 | libvirt. Early pages cover it |
| the pause | 172 | three scans of 4 million entries of page tables, about 30 each |
| the source's last check | 1,530 | cores, at 0.35 s for each GB |
| Confirm | 425 | libvirt looks every 200 whether QEMU has gone. With 4 GiB it takes 220 |
| settling, and the end of the drain | 115 | |

## What each change gained

| change | what it touches | before | after |
|---|---|---|---|
| Sweeps behind the first pass, with another check before the pause; two runs each | pages that the destination reads in the pause | 26,990; 25,167 | 861; 4,691 |
| | the same at the source | 30,557; 28,673 | 15,322; 20,602 |
| | the pause, ms | 107; 111 | 93; 108 |
| | both daemons' CPU, s | 52.6; 46.6 | 49.2; 46.8 |
| Early pages borrow from the page cache's budget | on 32 cores, tenths of the cap in use during Prepare | 0 to 1 | 4 to 9 |
| The survey probes and samples on many threads, and probes a large guest coarsely first | the survey, ms | 148 to 241, in five runs | 158 |

So four cores show no gain in CPU, and none in the survey. A move there is too slow to meet the fault below, and the survey has no cores to spread over.

On 32 cores, single runs with other changes to the data path in between: the idle start fell from 2.6 s to 1.8 and 0.9, and the destination's time in the kernel from 27 s to 21 and 20.
**The idle end did not fall**: 1.3 s before, and 1.7 and 1.2 after. The drain took 9.1 s before, and 8.3 and 7.5 after, which misses the aim of 4.7. On memory that was never touched, it took 15.0, and then 13.7 and 11.8.

**The destination's sweep was the real fault.** It began when the first pass had as long to go as a sweep at 2 GB/s would take. For a fast move that is at once.
All memory was then protected, so each arriving page took a fault, split its huge page, and was read twice. Now a chunk is protected once 1 GiB has arrived elsewhere since its last page.
That distance is in bytes, since a time would be wrong at either a low or a high cap. The source need not say what is complete, so the protocol is unchanged.

**The first pass as the source's sweep.** The transfer reports the pages that it has read and found unchanged, and the sweep reads the others. So a page that is not pulled is swept by construction.
The quiet stop comes early only if the old rule would have made it then anyway, or if the pause would have under 5 ms more to read. A stop before Prepare has returned would count for the early pages too,
but a destination that refuses the guest would then have cost it a stop. `tests/planted` has both of the bugs that this merge invites.

## What remains, and why

- **Tracking splits the source's huge pages.** The first write to a protected huge page splits its mapping, and scattered writes reach all of them within a second. Each read then walks 4 KiB pages, and each scan and QEMU's exit do too.
  Tracking only from the end of the first pass would make that pass cheaper, but it would need a whole sweep of split pages afterwards, which costs more than it saves.
- **The last check cannot overlap anything.** Promise 1 puts it after the handover, and the commit and Confirm must wait for it.
- **Early pages can still run out.** They share the page cache's budget, which by arithmetic lasts for 0.55 of the 0.83 s in `large-domain`.

## The fixed cost

20 tiny domains on the same four cores took 6.2 s before these changes, and `virsh migrate` 4.4. Two alternate runs each:

| change | what it touches | before | after |
|---|---|---|---|
| The search of QEMU's heap stops at its find, which lies in the first of 16 MiB or more. Mappings are asked for singly, `smaps` is read once less, and XPath queries are compiled once | both agents' CPU from their start, s | 6.1, 5.5 | 5.1, 4.5 |
| QEMU gives up its disks while the destination loads | the median pause, ms | 121, 118 | 110, 95 |
| both | the drain, s | 8.4, 7.3 | 8.1, 7.3 |

So the drain's time did not move. Over half of a move's CPU is QEMU's and libvirtd's. On 32 cores `tiny-160` took 8.0 s against virsh's 5.5, with a median pause of 111 ms: both aims are missed.

## Not built

- *More than 16 threads for the last check, larger steps in the survey's hashing, and freeing a guest's table off the loop* were written, but could not be timed on many cores. [ends-of-a-drain.md](ends-of-a-drain.md) has the first two, and a shorter distance for the sweeps.
- *Writing early pages straight into QEMU* would save their copy and their memory. It needs the process and its blocks before Prepare returns, and would still need early pages for 130 ms.
- *Borrowing the arriving guest's own memory* for early pages. A domain may allocate all of it at its start.
- *Lifting the protection of a whole huge page* before the destination writes to it. That spares the split, but all 2 MiB must be read again, and the hot pages touch every one.
- *The kernel's fast scan,* which asks only for written pages. It does not list the holes at the level of huge pages, so it would miss a discard.
- *One transaction for several moves' writes.* etcd has 9% of a tiny move's CPU, so it might gain half of that. Each write would then depend on others' compares, in the code that races and checks the store's members.
