# Draining KVM domains with no hardware for it

**Problem.** Every fleet runs KVM, and our machines have no hardware virtualisation. An earlier study had run one QEMU under
the kernel's real KVM, on an AMD host that QEMU emulates. We needed a whole lab there: etcd, daemons, libvirt and the domains.

## What it took

| what happened | cause | remedy |
|---|---|---|
| The host's kernel died with `Oops: int3` when it loaded a module | Most likely Debian 12's QEMU 7.2, whose processors can run code that another has just patched | The emulator is QEMU 10.0, from backports. We have not seen it since |
| The host's kernel panicked with a corrupt stack, in a guest's thread on processor 0 | The emulator's processor 0 is known to be unsafe for KVM. We had set an affinity, but libvirt resets it | A cpuset |
| No coordinator lasted, and three members of etcd each used a whole processor | Everything is tens of times slower, so calls timed out, and each retry made a new TLS connection | One control host, and a longer `failure_timeout`. **That was not enough**: the drain stalled once pages flowed |
| The same | Heartbeats, samples and retries come by the clock, and alone they filled the processors | The host's kernel is told that its counter runs at 30 GHz, so its clock is about ten times too slow |

The slow clock stretches every timeout and every period at once, in Gangway, etcd, libvirt and the guest, and needs no setting in any
of them. A lab then starts in about 150 s of real time, and a move of 256 MiB takes about 80.

**The timers were not slowed at first.** The host's kernel measured its timer against real time, so each timer fired early and was set again. A busy processor
took 4,326 interrupts in half a second of its clock, where 125 were due, and each one stops a guest. Without the PM timer (`pmtmr=0`) the kernel refused its local timers altogether.
A library in the emulator now slows all its timers alike, and the count is 137.

**A pause that read half of the guest.** One run of the test read 32,425 of 65,536 pages at the source, and as many at the
destination. The guest had filled its memory after it was hashed ahead, and nothing tracks that between drains. The first check found those
pages, and they were sent so soon after the last check that it still counted as recent. So a check that had over a sixteenth of the guest
to read is now followed by another. What that costs a drain has not been timed.

libvirt refuses to resize a balloon during a migration. So the guest restarts its balloon's driver every few seconds, which empties the
balloon and fills it again while the move goes on.

## 744 moves

`tests/kvm/campaign --domains 3` at `4af6e4f` ran on 48 emulated hosts, spread over 42 separate machines, with the clock slowed five times.
Each domain has 65,536 pages. The SHA-256 of all its RAM was compared at every resume. **No page differed**, no move aborted, and every audit passed.

| case | moves | read in full | pages read in the source's pause: median, most | moves that read over a fifth |
|---|---|---|---|---|
| 6.12 | 90 | 0 | 3,097, 34,609 | 13 |
| 6.12, swap | 99 | 0 | 2,914, 34,735 | 12 |
| 6.12, KSM | 120 | 0 | 3,115, 33,454 | 15 |
| 6.12, free page reporting | 105 | 0 | 2,826, 33,379 | 7 |
| 6.12, nested SVM | 75 | 0 | 3,079, 35,466 | 9 |
| 6.12.95 | 75 | 0 | 3,004, 33,537 | 7 |
| 6.12.95, free page reporting | 105 | 0 | 2,931, 33,411 | 7 |
| 6.1, which cannot track writes | 75 | 75 | all | all |

**Seventy pauses read more than the fifth that we aim for**, and some destinations read about all of memory. All seventy were in a host's first drain.
Most likely those guests were still filling half of their memory, and a pause reads all that was written during the move. We did not confirm that.

- **Swap.** Each host wrote 43,000 to 101,000 pages to swap, and read 6,000 to 21,000 back. That counts all its processes. On the one host where we looked,
  each QEMU had nothing in swap at the first drain, and 4 to 20 MiB at the later ones.
- **KSM** had little time to merge in 75 of its moves, because the drains follow each other at once. For the other 45 we made a copy of the script wait before each drain.
  Those began with 15,000 to 45,000 pages shared, and each host then counted 2,100 to 4,200 writes to merged pages.
- **The balloon.** On 36 of the 48 hosts, all three balloons moved during the last drain. On the others at least one did not. Nothing counts the pages that free page reporting discarded.
- The first ten hosts with free page reporting moved nothing, because the lab gave their domains two balloons and libvirt refused them. They ran with that mended.

## The cases did not all cover what they named

Each case now counts, on the host, what happened during its drains, and fails if that is nothing (`tests/kvm/stress.py`).

- **Free page reporting discarded nothing** in the two drains in which we first counted, and so most likely nothing in the 210 moves above. It begins 2 s after the balloon's driver, which
  the guest restarted every 2 s. It also needs 64 MiB of free memory, which the guest did not have. Such a guest now waits 4 s, and fills only a quarter of its memory.
- **Swap** took pages from any process. It now also takes random parts of each guest's RAM, and a drain waits until each guest has 4 MiB in swap.
- **KSM.** A drain waits until a tenth of each guest is merged.
- **The balloon** was counted by the guest. It is now counted by QEMU's calls of `madvise`.

A short campaign followed, at `550fb49` (the last two rows just before it), on one busy machine. No page differed, and no move aborted. **The long one has not been repeated since.**

| case | moves | most pages read in the source's pause | during the drains |
|---|---|---|---|
| 6.12 | 4 | 3,764 | the balloons discarded 32,768 pages |
| 6.12, swap | 4 | 1,339 | 70,597 pages came back from swap, by all processes |
| 6.12, KSM | 4 | 2,657 | 2,837 writes to merged pages |
| 6.12, free page reporting | 4 | 5,317 | 12,800 pages reported and discarded |
| 6.12, nested SVM | 4 | 5,126 | 176 entries into nested guests |
| 6.12.95 | 4 | 4,825 | the balloons discarded 16,384 pages |
| 6.12.95, free page reporting | 4 | 4,627 | 8,704 pages reported and discarded |
| 6.1 | 4 | all | the balloons discarded 34,048 pages |
| 6.12, macvtap and vsock | 2 | 5,110 | 1,519 frames, and 8.7 MB through vsock |
| 6.12, a descriptor that hides writes | 2 | all | 113,828 writes hidden |

**Both planted bugs were caught in the first drain**, of two domains, by the comparison of all RAM and by the source's own check. With the discard ignored, both domains resumed changed, and their sources found 1,169 pages
wrongly unread. With the unknown descriptor trusted, both resumed changed, and the sources found 5. We built each bug and ran its case by hand; the lines of `tests/planted/run` that do so have run only against stand-ins.

**What `make test` pays.** Side by side, each on two cores of a busy machine, the two tests of before took 601 s and 424 s of CPU. The one test of now took 267 and 253. In six more runs on two
cores, which others shared, it took 239, 251, 453, 466, 467 and 647 s. All passed, and no pause read more than 5,136 pages, where 13,107 are allowed.

## A bug at the destination

No device of the emulated host bypasses tracking. So in the case `6.12-descriptor`, QEMU has its own pagemap open, and the test protects written pages again through that descriptor.
Gangway read all memory at both ends, as it should, **and the guest still resumed changed**. The destination had read it before it loaded the device state, and then trusted
tracking for what loading wrote. It had looked for a second mapping, but not for a descriptor that may pin pages. An io_uring's fixed buffer gave the same miss on the real
kernel (`AnArrivalFindsWhatLoadingWritesThroughAPin`). Such a destination now reads after loading. That makes its pause longer, since the source's read no longer runs beside it; we have not timed that.

## What a guest pays, by KVM's counters

`inside.py costs`, at the same commit. Each watch lasted 60 s of the host's clock, but 30 s in the last row.

| memory | faults alone | beside a daemon | while it moved | pages offered again | huge pages alone | beside a daemon | after arrival |
|---|---|---|---|---|---|---|---|
| 256 MiB | 0 | 0 | 8,530 | 2,392 | 113 | 113 | 108 |
| 256 MiB | 0 | 0 | 3,309 | 2,034 | 115 | 115 | 109 |
| 1 GiB | 0 | 0 | 6,700 | 476 | 313 | 313 | 308 |
| 1 GiB | 0 | 0 | 7,375 | 491 | 313 | 313 | 307 |

An idle daemon costs the guest no fault and no huge page, and a guest arrives with 95% to 98% of its huge pages.

Those runs did not vary the writes. The role `steady` does: it reads half of its memory twice a second, and writes at a given pace. These are the source's faults during a whole move, of
2.4 to 6.9 s, just before and at `550fb49`:

| its writes | 256 MiB, two runs | 1 GiB |
|---|---|---|
| none but its kernel's and the lab's check's | 9,210; 13,712 | 5,212 |
| 100 a second, among 1,024 pages | 10,107; 9,114 | 7,284 |
| 1,000 a second, among 1,024 pages | 11,075; 12,870 | 10,959 |
| 100 a second, **all over its memory** | 36,145; 33,916 | 71,205 |

A guest four times as large takes no more faults for writes to the same pages. **But scattered writes cost more in a larger guest**: 250 to 300 of them cost it 20,000 to 66,000 more faults. The figures fit this cause: the first write to a
huge page splits it, and KVM then maps each of its 512 pages by a fault of its own. So faults follow the *huge* pages that are written, and the guest's size is their bound. That is paid once in a move, and
not at each scan. We know no way to track a huge page without splitting it.

In 11 of these 12 moves the guest arrived with at least 99% of its huge pages. In the other it had 104 of 114, which is 91%; we did not find out why. Beside an idle daemon it again took no fault, in 10 s.
