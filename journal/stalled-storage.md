# No stop while a disk's storage has stalled

**The problem.** A Ceph server stalled during a move, and the guest stood still for 14.8 s under a limit of 300 ms. QEMU stops the processors first. Then it waits for
every request of its disks and for a flush, with its main lock held. So no timer of ours can resume the guest: the only remedy is not to begin the stop.

| how to tell | against |
|---|---|
| libvirt's counters of completed requests | an idle disk and a stalled one look the same, and an idle one may still need the flush. QEMU reports no count of requests in flight |
| flush through the monitor first | that command waits in QEMU's main loop, and so holds the guest up as well. Not tried |
| **a direct read of each open file**, from the daemon | it reaches no disk that QEMU opens over the network |
| **`aio_read` through the monitor**, and then the counter of reads | it reads one sector, and only one of Ceph's servers may have stalled |
| **`x-query-virtio-queue-status`**, which has each queue's requests in flight | only for virtio, and QEMU calls it unstable |

Files get the first of the three, and disks on the network the other two (`libvirt/checks/stalled_disks.h`). A command that QEMU refuses is skipped. Files do not get the
monitor's commands, since those taint the domain.

The check runs as a move begins, before the quiet stop, and before the source lets QEMU come to its pause. The guest runs meanwhile. After 10 s the attempt is
aborted, with the disk's name. With three ways of stalling a disk (`tests/e2e/test_domain_storage.py`), the guest was stopped for as long as the stall lasted before, and is not stopped now.

**A wrong guess:** that an abort is harmless. It is under QEMU 10.0. But QEMU 7.2 answered nobody from the cancel of its migration until the disk's server was back, two minutes later.
Its code for block migration drains all disks as it cleans up, also when that was not used. So after a failed check the move is aborted at once, and libvirt's job is ended only when the disks answer.

**What is left.** Any other abort before the pause [checks first too](bugs/abort-freezes-a-guest-with-stalled-storage.md). Storage can still stall between the check and the stop, which for the pause is as long as QEMU needs to catch up. A queue in which some requests hang while others
complete passes the check. Files are [flushed too](bugs/pause-begins-on-storage-that-cannot-flush.md). `virsh migrate` has no check at all. The tests use NBD and FUSE, and not Ceph itself.

## A destination that cannot reach the storage

Its QEMU hangs while it opens the disk, and Prepare with it. The daemon gave that call up after 50 s, and left the QEMU. The next attempt found a domain with that UUID, called it a definition, and
advised `replace-definitions`. Now the daemon destroys that domain, and the failure counts against the host, so that another is tried. The check for a definition also tells one
from an active domain.
