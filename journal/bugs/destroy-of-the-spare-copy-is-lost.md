# `virsh destroy` at the source after the handover succeeds, and the guest runs on
Cause: meanwhile. State: open.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** With no fault, `virsh destroy` was given at a domain's source between the handover and the end of the move, while `virsh list` still showed it there, paused. It answered "Domain destroyed", and the guest ran on at its destination. A script that then restores or deletes the disk does so under a running guest.
**What caused it.** libvirt lets a destroy through every job, also the one that [keeps other commands](../../docs/libvirt.md#the-sources-paused-copy) from the spare copy. Gangway takes the end of that copy for a crash, which does the guest no harm.
**What was tried.** Two ways to make the command fail, both from outside the daemon, under libvirt 9.0.
A hook that refuses `stopped` and `release` is run, and its answer is ignored: the command succeeded in 0.4 s.
A tracer that never reaps QEMU keeps libvirt from seeing the process go. The command then failed, but only after 55 s, and because libvirtd had stopped answering its keepalives. That would put the moves of the host's other domains at risk, and the spare copy was dead all the same.
**Why the guest is not ended instead.** The source's hook could note the destroy, and the destination could follow. But the command returns first, so that script would still find the guest running, and for as long as a daemon or the store is down. And the same command is the right one for an administrator who sees a paused copy of a guest that runs elsewhere; Gangway's own messages advise it for left-over copies. Nothing tells the two apart, and to cut a running guest's power for the second loses what it has in memory.
Only libvirt can close this, by refusing to destroy a domain that it has handed over.
**`virsh migrate` [has it too](../libvirts-own-faults.md).** Gangway gives the event `destroyed`, which names the host on which the guest runs.
**The test.** `tests/defects/meanwhile/destroy_of_the_spare_copy_is_lost.py`
