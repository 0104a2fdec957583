# A domain that was restored paused is never taken up
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After `virsh managedsave` and `start` of a suspended domain, it was missing from `vm list`.
**What caused it.** libvirt gives "migrating" as the reason for that pause, which Gangway took for a migration under way.
**The fix.** That reason counts only while the domain has a job.
**The test.** `tests/e2e/test_restart_gate.py::test_the_guard_is_put_back_and_goes_only_with_a_host_that_has_given_up_its_domains`
