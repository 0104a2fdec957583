# An independent check of running guests' disks

**The question.** Can a guest, an administrator or a failure make a move lose a write to a [local disk](running-disks.md), or boot a stale copy?
It covers the rounds, the hints of stagings and retries, and the chunks that a rack shares. The reviewer wrote none of that code.

**The method.** First the code was read for any change to a file that sets no bit and changes no table. Each guess was then tried in the lab, on libvirt 9.0 and 11.3.
Most tests pass only if `qemu-img compare` finds every write, `qemu-img check` is clean, one host has the disks, and nothing is left behind. Those of shared chunks use the lab's audit. All these tests are `slow`.

## What it found

Both let the move commit with wrong bytes. Both need an administrator to do something and undo it during the copy. Both are fixed, and their tests failed before.

| what was done | what arrived | why |
|---|---|---|
| A disk was shrunk to a size that is no multiple of 64 KiB, and grown again | The old tail of one chunk, in raw and qcow2 files | It sets no bit, makes no new hole and changes no table. The earlier test had shrunk to a whole chunk |
| An internal snapshot was made and deleted during the bulk | An image whose *other* snapshots were gone. The last check reported it | Their table moved away and back, and the bulk copied the hole between. No round listed that table |

The second hid at first: a table at the very end of a file is sent again whenever the file grows.
A third guess was that to delete a snapshot changes flags in another's tables. That attempt passed, probably because the table had moved, which aborts. The rounds now list those tables too.

## What held

| file in `tests/e2e/` | cases |
|---|---|
| `test_unseen_disk_writes.py` | Hundreds of random writes, zeros and discards, seldom flushed, there and back: clusters of 512 bytes and 2 MiB, subclusters, lazy reference counts, version 2, copy on read, compressed clusters. Writes in flight at the pause. The last sector of an odd size, and of 2 TiB |
| `test_running_disk_endings.py` | Either QEMU killed in four steps, and either libvirtd in three. A guest that writes and dies before the commit. A cancelled drain. A restart of the domain. Another file at a hidden disk's path. What a dead daemon leaves in QEMU |
| `test_outdated_hints.py` | A staged copy that is cut short, longer, replaced by a link, or unsynced in a loss of power. A disk that is cleared after its staging |
| `test_shared_chunk_faults.py` | Three writing guests with shared chunks, while a destination is killed, stopped, cut off or without power. A guest that writes faster than the cap |

Only the two finds' tests have been seen to fail. The faults of the last file strike at a set time, so no run proves that a neighbour was fetching just then.

A later change sends the last writes while the pause can still be cancelled. That look clears no bitmap, and the last round still follows it, so it can only add to what is sent.
After it, only the writes in flight, most of the random writes, the resize and the failed last round were run again.

## Limits that were read, and are no loss

- A backing file stays at the source under its own name, even if it is one guest's disk below an external snapshot. If the guest later commits into it, that host refuses the guest until somebody removes the file.
- A running guest's copy is not read back at the destination. Damage there after a chunk has landed goes unseen.
- A source whose daemon dies after the handover never checks its old disks. They expire all the same.
- The last check excuses a whole chunk if one of its clusters is free. With small clusters that hides more.

## What was not tried

KVM, AppArmor and SELinux. XFS. Read errors and slow syncs. A real file system in a Linux guest. Disks with more than 100 MB of data. Buses other than virtio. A redirect.
A hostile host, and isolated tenants' chunks, were only read. The author's own matrix of full hosts and losses of power, and of hot-plugs and backups, was read but not run again.
