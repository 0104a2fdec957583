# A cancelled pause leaves a running guest suspended
Cause: paused. State: fixed.

**Found by.** An independent review of an operator's work with real domains, on 0.2.0.
**How it showed.** After a late pause, with a slow libvirtd, a guest stayed `paused (user)`. Nobody had suspended it.
**What caused it.** QEMU stopped and resumed the guest by itself. Gangway's own suspend arrived after that, and was taken for the owner's.
**The fix.** [The move no longer runs Perform](../no-stream.md). QEMU stops nothing by itself, and the job ends only after Gangway's one suspend has been answered.
**The test.** `test_a_guest_is_as_its_owner_last_asked_after_a_cancelled_move` in `tests/e2e/test_domain_stops.py` holds that suspend while the drain is cancelled. It was written after the fix, and was not run on 0.2.0.
