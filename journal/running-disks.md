# Local disks that a running guest writes

**The problem.** [Files that do not change](local-disks.md) already moved. A running guest's disk changes while it is copied, cannot be read again in a pause, and cannot be recomputed.
An earlier study had chosen to copy each image as a plain file, and to ask QEMU only what has changed. That stands. How QEMU is asked does not.

## Where the bitmap goes

The study put it on the node of the *file*, below qcow2, so that it also covers the image's metadata. **That lets a full disk kill the guest.**
QEMU makes a node longer only after a write that succeeds, but sets the bits of one that fails too. So a growing image whose host is full ends in `hbitmap_set: Assertion 'last < hb->size' failed`.
It took one `qemu-io` write on a full tmpfs, on QEMU 7.2 and on 10. An I/O error would do the same, and a sick disk is a usual reason for a drain. A bitmap also outlasts a daemon that dies.

| option | why not, or why |
|---|---|
| Reserve room beyond the end of the file | It covers neither an I/O error nor a dead daemon, and the room cannot be given back safely while the file grows |
| Make the file as long as it can ever be | QEMU 7.2 learns a new length only when it takes the image up again, which costs a stop. The tenant's file would change too |
| Change the length in QEMU's memory | That switches off QEMU's guard against a bug of XFS, for good |
| **Put it on the top node, and map the guest's clusters to the file** | That node has a fixed size, and libvirt's checkpoints use it in the same way. Chosen |

`disks/qcow2_map.h` says why the map misses nothing, although QEMU writes its tables whenever it likes. It needs no flush, which would hold QEMU's main lock. Its price:

- Each round reads all tables, and the copy reads them once more. Listing only those that differ from the last look is wrong: a table can change and change back while it is being copied.
- That includes the tables of internal snapshots. They were first taken to be fixed, but a review showed that another snapshot which comes and goes moves and changes them.
- A cluster that is allocated, written and freed between two looks is never seen. So the last check lets a chunk differ if the reference counts say that it has a free cluster.

Three other traps of the study went with the file's node: the abort when a bitmap is exported, the abort when one is added beside an I/O thread, and the merge that fails while the file grows. So there is no extra stop, and several I/O threads need no refusal.

## How it is read

The study read it over NBD, through a copy on an empty node, in about 9 ms for each disk. QEMU has one NBD server, so a user's backup fails meanwhile, and for good if the daemon dies at the wrong moment.
Gangway already reads QEMU's heap for its RAM blocks. It finds its bitmaps there by their random names, and checks their size, their granularity and that they record. A QEMU with another layout is refused.
A round then needs one command, and the pause none.

## A disk that shrinks and grows again

That zeroes data, sets no bit and makes no event. The first guard sent known chunks again that had become holes, and trusted the tables of qcow2. An independent review broke it with a size inside a chunk, whose tail is zeroed in place.
Guessing that chunk from the holes around it races with the guest's writes. Now the resize itself is seen: a third bitmap has only its last bit set, and QEMU drops that bit when the disk shrinks. The last chunk is read in every round.

## Names

The new QEMU opens its disks at Prepare, when the copy is torn, and libvirt's hook allows no move file before Prepare.

| option | why not, or why |
|---|---|
| The copy keeps its name from Prepare on | Only the move file would keep a torn disk from booting |
| A second link has the name for a while | QEMU 10 keeps its descriptor, and would have a "deleted" file for good |
| **The copy is renamed there and back, and a second link marks it** | A defined domain never has a torn file at its path. The mark says whether the copy is whole, and which file at that path is the move's own. Chosen |

The source hides its disks in the pause, beside the last round. Hiding them after the handover would cost the pause nothing, but a source that lost power just then would keep a stale disk under its name.
Its read-only mounts and its lock on the owners leave such disks out: no other host has them.

## Rounds and the throttle

Three rounds in a row must take under a third of the limit before the guest is paused. If rounds of over 1 MiB do not shrink for 2 s, the guest's processors are held, harder after every second round.
QEMU's own limit on a disk would work better under KVM, but outlasts a dead daemon. Smaller rounds that are slow wait for a sync, so no throttle is tried for them.

## The pause on a busy disk

Single runs of `local-disks` at 2 Gbps, in which all five hosts share one physical disk. The floor is 24.0 s. `virsh migrate --copy-storage-inc` took 68.5 s, with pauses of 138 ms in the median and 315 ms at most.

| version | seconds | pauses, ms | |
|---|---|---|---|
| f17a75e6: one short round allows the pause, and the last writes follow the latch | 33.1 | median 234, longest 754 | No abort. The source's own median was 94 ms, and the difference was not traced |
| 7dd0bc7c: the same, with bases compared beside the copy | did not finish | 71 to 219, and seven aborted ones of 362 to 537 | The drain also met [a wrong refusal](bugs/leaving-neighbour-keeps-a-domain-with-local-disks.md) |
| three rounds with a sync, and the last writes beside the last pages | 36.5 | 80 to 183, and five of 582 to 664 | No abort, no refusal |
| the same, with a shorter queue of the copies' own requests | 35.1 | median about 263, longest 424 | No abort. Another program took 1.2 cores |

The first guess was that the quiet stop waits for a flush, and a change that held the host's copies back for it was written. The second run showed quiet stops of 4 to 11 ms, and a run with that change did not finish either, so it was dropped.

Only the light writers aborted. Most of their rounds had nothing to send, made no sync, and so looked short. Their pause then made the first write and sync for a while, after QEMU had given up its disks. An abort from there needs more flushes, and ended 60 to 240 ms late.
So a round near the pause now always waits for a sync, and the guest's last writes go beside its last pages, where being late only cancels the pause. Each end still syncs one directory after the latch.

That ended the aborts, but **not the long pauses**. The long ones now have their root ready after 110 to 160 ms, and lose the rest afterwards, where they can no longer be cancelled. It was not traced which step waits: the two directories, the store, or QEMU as it takes the disks up. All of them use that one disk here.
[disk-queue.md](disk-queue.md) has the cause, and the fix.
