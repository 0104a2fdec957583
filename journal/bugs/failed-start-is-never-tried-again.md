# After one failed start a guest stays down, and a domain loses its autostart
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** On NFS a domain's restart failed on the dead host's lock. It stayed `failed`, and its own host took its autostart away. An emulated guest failed for good on one bad host, or stayed `booting` on one that had shrunk.
**What caused it.** The first failure was final for a domain, and all tries went to one host for other guests. A lack of room was never reported.
**The fix.** A failed start makes the guest STOPPED again, and a domain's record returns to its own host. It is tried on each host in turn, at least every 32 s. A drain now waits for such a guest until it gives up, and does not refuse it at once.
**The test.** `tests/e2e/test_restart_gate.py::test_a_start_that_fails_is_tried_again_and_the_domain_keeps_its_autostart`, `tests/e2e/test_lost_guests.py::test_a_guest_that_one_host_cannot_start_goes_to_another_and_one_that_none_can_says_so`, `test_a_guest_leaves_a_host_that_has_returned_with_too_little_memory`, `tests/defects/down/domain_is_not_restarted_while_nfs_keeps_its_lock.py`
**Later.** `domain_is_not_restarted_while_nfs_keeps_its_lock.py` was deleted with the feature that it tested.
