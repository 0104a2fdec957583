# A domain is shut off if its destination's daemon and QEMU die in Finish
Cause: deleting. State: open.

**Found by.** A reading of the code.
**How it showed.** The source's intact copy was ended. If only the daemon dies, and the memory differs, the guest stays paused instead.
**What caused it.** libvirtd ends Finish without its caller, and a waiting `virsh resume` runs next. A copy that ran and died leaves [the same note](../unobserved-hosts.md#a-daemon-and-a-qemu-that-both-die-in-finish) as one that never ran. Older memory would corrupt the disks.
**What was tried.** The latch cannot be closed before Finish, since libvirt lets no command reach an arriving QEMU. [A gate in libvirtd](../watch.md#a-gate-in-libvirtd-tried-and-not-shipped) was built, and rests on private symbols.
**The test.** `tests/defects/watch/domain_that_never_ran_at_its_destination_is_shut_off.py`, and `arrival_with_other_memory_stays_paused.py` beside it
