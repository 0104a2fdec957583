# Local disks that do not change

**The problem.** A host could not be emptied of a domain with a local disk, or even a local cloud-init ISO. A disk cannot be recomputed, and after a move two hosts have a file at the same path.
Every way of recovering a domain assumed that a path means one disk: `confirm-off` returned an arriving domain to its source, and `vm settle --disk` named a path.
So ownership came first, with files that nobody writes during the move. [docs/local-disks.md](../docs/local-disks.md) has the result.

## Who has the name

| option | why not, or why |
|---|---|
| The loser renames its files when it settles | Until then only the move file keeps the old disk from booting. An administrator who removes it, or a libvirt without the hook, boots a stale disk |
| The destination puts its copy at the path, and the move file records the inode | A loser must then tell its own file from a stranger's. Inode numbers are used again after a crash between the record and the link |
| **Both ends hide their copy before the handover, and the winner takes the name** | The hidden name has the move's id, so no record is needed, and a loser never touches a path. Chosen |

The source hides its disks before the destination learns of the definition. An earlier draft did it in `CheckDefinition`, which could overlap the source's own timeout and leave a hidden disk without a move file.

The price: a stranger's file can take the path after the handover. The winner then stays fenced and says so.

One case is left. If the winner dies between taking the name and removing its move file, and the store is then lost, `vm settle` may choose the other end. The first keeps a file of equal content under the name, without a definition.

## The copy

A copy is an `O_TMPFILE` until it has been synced, read back and compared. So no crash leaves a torn file, and nothing sweeps them up. The price is that a retry starts again.

A file goes in pieces of at most 32 MiB, three at a time. Each is a list of extents, is read into a buffer, and crosses as a staging's pass does, on a connection of its own.

| option | why not |
|---|---|
| One transfer for the whole file | Its tables take 48 bytes for each 4 KiB at each end, which is 480 MB for 40 GB, and pages have numbers of 32 bits |
| A source and a sink that use the file itself | A slow disk would hold the threads that hash a paused guest's pages, and an I/O error would arise inside the data path |

Written disks bypass the rack's index and the page cache, which would grow with them. Read-only files use both, up to 2 GiB for each host and drain, so a base crosses into a rack once.

The whole file is compared before the handover, and not after it as memory is. Nobody waits in a pause, and a difference then aborts the move.

## A base that the destination has already

A domain could not read a file in `/var/lib/libvirt/images` without an entry in `guests.allow`. Allowing the directory would let any host read other tenants' ISOs and overlays.
So a move allows only the files that it has brought, or of which the source shows that it has the content. A digest does not show that, since needs carry digests to every host that is asked. The source hashes samples that depend on the move's id.
