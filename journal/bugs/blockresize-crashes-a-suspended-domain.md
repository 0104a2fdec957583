# `virsh blockresize` crashes a suspended domain after a drain
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** QEMU 7.2 failed an assertion, after the domain had been moved and also after an aborted move.
**What caused it.** QEMU leaves the disks inactive until the guest runs.
**The fix.** Gangway has QEMU activate them, by asking for an export that cannot be made. libvirt marks that domain as tainted.
To resume it with its processors held was not built: its devices would run, and KVM needs those threads in order to resume.
**The test.** `tests/e2e/test_domain_events.py::test_a_suspended_domain_can_be_resized_after_an_abort_and_after_a_move`
