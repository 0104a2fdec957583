# How are the disks guarded while the destination's libvirt sets owners?

libvirt sets the owners of all of a domain's files in one transaction, the disks first. If one fails, it gives each earlier one to root, read-only disks and backing files too.
On NFS [the guest at the source then loses them](bugs/failed-prepare-gives-the-guests-disk-to-root.md). Only the last two options were built.

| option | why, or why not |
|---|---|
| `relabel='no'` | It prevents this, but [stays on the domain](bugs/moved-domain-keeps-a-label.md) |
| A read-only mount from the hook `prepare` on | No hook runs between the transaction and the start of QEMU, which may open its disks for writing at once. Unmounting in between would be a race |
| A trial Prepare with the label, and then one without | It foretells every lasting cause. But each move would start two QEMUs, and run the administrator's hooks and Nova's events twice |
| Foretell the causes | libvirt's source has two that take no fault: a file is missing, or a domain of another user has it. As needs, they also reach the plan and the dry run |
| Give the disks back | For the rest: a garbled or full store of attributes, a quota, or a file that goes in the last moment |

**What it costs.** A thread looks at the owners every millisecond during Prepare. A destination without a console's socket gets no such domain; its libvirt refused that anyway.
**What is left.** After a cause that is not foretold, the disks are root's for a moment. If the destination's daemon has died, that lasts until [the hook](bugs/failed-prepare-without-a-daemon-takes-the-disk.md) runs.
