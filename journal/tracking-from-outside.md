# Tracking from outside, and only during a move

**The problem.** Until `bc75d3f` a guest's memory was a file that the daemon mapped too. The guest registered itself for
write-protection, and a seccomp filter and a lease gave the evidence. A domain that libvirt has started has none of these. Every guest was
also scanned every 2 to 20 s for as long as it ran, and under KVM each such scan drops all of its mappings.
[docs/tracking.md](../docs/tracking.md) describes the result. Emulated guests now have private anonymous memory too, so the lab runs the code that users run.

## Surviving the daemon's death while a thread is held

The usual injection sets a thread's registers, runs one call, and sets them back. A daemon that dies in between leaves QEMU to crash.

| option | why not |
|---|---|
| a helper process that outlives the daemon | whatever kills the daemon's processes kills it too |
| a forged signal frame and `rt_sigreturn` | it needs the processor's extended state, and fails under a shadow stack |
| a chain of returns through the C library | it depends on the library's build, and fails under a shadow stack |
| **24 bytes of code that restore the registers themselves** | chosen |

The thread is taken as it enters a system call, where `rcx` is free and the kernel has already dealt with restarts. Two details matter as much.
Without `PTRACE_O_TRACESYSGOOD`, a stop that its tracer does not live to end delivers SIGTRAP. Without `WNOWAIT`, a signal is lost.
The test kills a daemon 500 times while signals arrive; no call went wrong, and no signal or descriptor was lost.

## Discards

Linux 6.12.95 does not report a discarded huge page as written, and later kernels do. We could have probed for that, and read
everything on the older ones. Instead a scan also lists the pages without memory, which every kernel knows. Those are never protected, so a hole gets no page table,
and can later become a huge page. The tests pass on 6.12.95, 6.12.124 and 7.3.

The first idea was to report a page that had memory at the last scan and has none now. It misses a hole that is written, hashed and discarded between two scans.
The comparison is therefore with the page's hash. The shared page of zeros counts as no memory: our own sweep maps it into holes, which would otherwise all be read in the pause.

## Protecting only what was written

One call for each written range spares KVM its mappings, but each call interrupts the process's running threads: about 15 µs in a virtual machine.
We had guessed 2. A heavy writer's scan then took a second. Ranges are therefore joined across small gaps, whose pages cost at most one fault each.
CPU time of one scan of 1 GiB after scattered writes, in ms, three alternated runs on a busy machine:

| largest gap, pages | 5,000 writes | 20,000 | 100,000 |
|---|---|---|---|
| 0 | 70, 23, 60 | 258, 312, 272 | 948, 1058, 785 |
| 8 | 88, 78, 27 | 94, 195, 67 | 73, 75, 61 |
| **32** | 56, 16, 42 | 17, 35, 39 | 22, 16, 16 |
| 128 | 15, 4, 12 | 13, 13, 12 | 20, 22, 21 |

32 bounds a scan at about 60 ms for each GiB. 128 would quadruple the faults that one write can cost. Nobody has weighed the two on hardware.

## What reading does to a guest

- `process_vm_readv` pins pages, and the kernel un-merges a KSM page before it is pinned. `/proc/PID/mem` does not pin.
- QEMU as Debian builds it has io_urings by default, so a ring cannot be a doubt. Its fixed buffers are, and `fdinfo` shows them. `VmPin` does not.
- No call allocates another process's memory. `process_vm_writev` from an invalid address does: it faults the pages in, and then copies nothing.

## Why memfd and hugetlbfs are not covered

QEMU keeps the descriptor of a memfd, and may have passed it to any process. We tracked a memfd that was sealed as QEMU seals it. Its descriptor waited in a socket, where
no process's list of descriptors shows it. Another process then took it, changed a page, and ended. Linux 6.12.124 and 7.3 gave the same results:

| the other process | a scan reports a write | the page is unmapped | the file's time changes | a page counts as mapped twice |
|---|---|---|---|---|
| punches a hole | no | yes | yes | no |
| calls `pwrite` | no | no | yes | no |
| maps it and writes | no | no | yes | no |
| maps it, **reads, and then writes** | no | no | **no** | no |

So a balloon could be covered, but the last write leaves no trace that we could find. `F_SEAL_FUTURE_WRITE` would forbid it, but QEMU's `F_SEAL_SEAL` makes the kernel refuse that.
The only evidence left is that QEMU has promised not to pass the descriptor on, and domains have a memfd mostly so that it can.

Shared hugetlbfs has the same ways in; we did not repeat the experiment on it. Scans of any hugetlbfs can also deadlock kernels before 6.12.101, which a daemon cannot safely try at its start,
and one write is reported as 2 MiB.

A guest with `untracked` writes stands for such a domain in the lab: it alone has shared memory.

## What it costs

On the emulated AMD host, a guest that reads 2,048 pages and writes 8 between scans takes 16 faults for each scan, in small pages and in huge ones.
While it is only hashed and inspected it takes none.

`standard`, timed alternately on an idle machine of 32 cores, in two series of three runs each. "From outside" is `bc75d3f` with these changes alone.

| | drain, s | median pause, ms | worst pause, ms | core, GB | pages offered again | daemons' CPU, s |
|---|---|---|---|---|---|---|
| `bc75d3f` | 37.0, 36.7, 36.7 | 11, 13, 13 | 341, 534, 505 | 7.05 | 11,000 | 332, 329, 331 |
| from outside | 37.1, 36.7, 36.3 | 11, 14, 15 | 47, 500, 383 | 7.03 | 111,000 | 377, 385, 373 |
| `bc75d3f` again | 36.6, 36.2, 36.6 | 11, 11, 10 | 48, 64, 64 | 7.05 | 11,000 | 346, 315, 321 |
| from outside, tuned | 36.4, 37.2, 37.1 | 12, 14, 12 | 147, 299, 332 | 7.03 | 108,000 | 368, 367, 375 |

The worst pause varies tenfold at either commit, so these runs neither show nor rule out a change in it. The median is 1 to 2 ms longer.

We had expected late tracking to cost bytes, since a move no longer knows at its start which pages are hot. It did not: an old hash costs an offer, and
the page is then found to have changed. **It did cost 14% more CPU**, most of which was [won back elsewhere](cpu.md). A profile on a busy machine points to two causes. Each move sweeps its guest
three times, and each sweep now copies the memory first. The destination also copies each huge page that a late write has split, in order to join it again.
The tuning (a buffer on the stack, joining in batches, fewer calls to protect) gained nothing that these runs can show.

## The intervals and thresholds

The background hasher:

- A sample of up to 512 pages, read every 20 s, gives the rate of writing. If 3% of it was zero and has been filled, all such pages are hashed.
- So hashes may be old. A survey and a move each begin by comparing one page in 128 with its hash, and hash the parts that differ again.
- `process_vm_readv` would undo KSM's merging. A guest that has merged pages is read through `/proc/PID/mem`, which is half as fast.

A scan joins the ranges that it protects across gaps of up to 32 pages. If the daemon dies, `khugepaged` joins the split huge pages in its own time.
The self-test tries writes, pins and discards on small and huge pages of the daemon's own.

The daemon lifts a throttle while the move has sent nothing for 3 s.
It also does so once the preparation of the pause has waited for about 6 s, and 2 s more for each GB of the guest, as it does for a destination that cannot reach the store.
