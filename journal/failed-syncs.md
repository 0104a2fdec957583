# What to do after a failed sync

**The problem.** Linux reports a failed write once, and then counts those pages as clean. Several steps were simply repeated after an error, by the same daemon or by its successor.

**How we knew.** We put ext4 on a loop device over a full tmpfs, wrote 64 KiB, and synced, which failed. Then we made room, opened the file again, and tried three things:

| then | it reads right | the sync succeeds | it is right after the next mount |
|---|---|---|---|
| only sync | yes | yes | **no** |
| write the same bytes, and sync | yes | yes | yes |
| map it, `MADV_POPULATE_WRITE`, and sync | yes | yes | yes |

We had feared that ext4 would leave such an extent marked as unwritten even after the second write. On Linux 7.3 it did not. XFS was not tried.

**For a disk's copy.**

- *Remove the hint.* That misses a copy that has its move's names already, of which an abort makes a hint again.
- *Note the failure in a file.* That is one more marker, on a disk that has just failed.
- *Empty the copy through its open descriptor.* Chosen: it covers every name, and needs no state. A daemon may die before that, so a hint's cache is also dropped before it is read. Most file systems bypass the cache anyway, with `O_DIRECT`.

A disk that keeps a failed write in its own cache, with a daemon that dies in that instant, still gets through.

**For a TPM's state and firmware variables,** the guest runs by the time of the last sync.

- *Read, and write back.* That could undo a write of the guest's.
- *Remember the failure.* The next daemon would not know of it.
- *Always make the pages dirty again.* Chosen: it changes no byte, and the files are small.

**For a directory,** ext4, XFS and btrfs stop writing after they have lost a part of their journal, so the second sync fails too. We did not test that.
