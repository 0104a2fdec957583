# Pausing a drain resumes a domain that was suspended in its last rounds
Cause: meanwhile. State: fixed.

**Found by.** An independent record of clients' requests under faults, on 0.2.0.
**How it showed.** `virsh suspend` succeeded just after Begin, in a move that was being aborted. The guest then ran on, with no event.
**What caused it.** Perform failed before QEMU's migration had started. libvirt's own resume was then taken for the owner's.
**The fix.** [The move no longer runs Perform](../no-stream.md). A job in which Gangway has stopped nothing ends without a resume.
**The test.** `test_a_guest_is_as_its_owner_last_asked_after_a_cancelled_move` in `tests/e2e/test_domain_stops.py`. That case was written after the fix, and was not run on 0.2.0.
