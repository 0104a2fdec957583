# A domain is shut off if its destination's daemon and QEMU die in Finish
Cause: deleting. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The source's intact copy was ended. If only the daemon dies, and the memory differs, the guest stays paused instead.
**What caused it.** libvirtd ends Finish without its caller, and a waiting `virsh resume` runs next. A copy that ran and died leaves [the same note](../unobserved-hosts.md#a-daemon-and-a-qemu-that-both-die-in-finish) as one that never ran. Older memory would corrupt the disks.
**What was tried.** The latch cannot be closed before Finish, since libvirt lets no command reach an arriving QEMU. [A gate in libvirtd](../watch.md#a-gate-in-libvirtd-tried-and-not-shipped) was built, and rests on private symbols.
**The later fix.** [libvirt's status files and the guest's clock](../no-stream.md#whether-an-arrival-has-run) show that it never ran. For a QEMU that dies after Finish, a shell [keeps libvirt's events](../unobserved-hosts.md#a-daemon-and-a-qemu-that-both-die-in-finish). If libvirtd dies too, there is no proof, and the domain stays shut off.
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_domain_whose_daemon_and_qemu_die_goes_back_unless_it_may_have_run`, and `tests/e2e/test_latch.py::test_an_arrival_whose_memory_changes_before_it_has_run_goes_back`
