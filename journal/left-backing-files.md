# A backing file gives way only to the domain that it belongs to

**The problem.** Backing files stay on a host, since they may be templates. After a backup's snapshot is merged, such a file is at the path of its domain's disk, and the host refuses that domain.
It happened [after an aborted move](bugs/aborted-move-leaves-a-backing-file-in-the-way.md), and [on a return](bugs/own-backing-file-blocks-a-return.md). If any domain could replace a file, any host could replace another's templates.

**The design.** The host that has the file notes whose it is, in the extended attribute `trusted.gangway.base-of`, with a checksum of the file's inode, size and time. It does so in two cases, and from its own knowledge alone:

- a move has made the file, for that domain;
- the domain leaves, and its QEMU was started with that file as a writable disk.

When that domain brings a disk to the path, the file is renamed to an old copy. It then serves as the base of the transfer, and expires as any other does.
It stays if it has changed, has a second name or a writer, or if a domain, an arriving move or any overlay in the disk directories may use it.

| option | why not |
|---|---|
| Remember it in memory, as the first fix did | A drained host is rebooted |
| A second link, or a marker file | It outlasts the file that it speaks of, and needs a sweep. A link also keeps the room of a deleted file |
| Note every backing file that has one user | That is also a template with one clone |
| Go by the old copy of the overlay, which names the domain and its base | It shows the use and not the ownership, and expires after a day |
| Note each disk whenever its domain is listed | Gangway would change files that it never moves |
| Remove the note when a second domain arrives on that base | That changes the file's ctime, so the first domain's move would read it all again |
| Make a hint of it | A hint is overwritten, and the overlay's old copy needs its base until the disk is back |

**What is not covered.** A file that became a backing file before the domain's last start, a domain that left while shut off, a source whose daemon restarted in the move, and a file system without extended attributes. Such a file is refused as before.
An overlay outside the disk directories that no domain names is not seen, as when any disk moves.
