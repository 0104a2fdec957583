# A daemon that returns destroys a domain that was restored paused
Cause: deleting. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** A destination's daemon died inside Prepare. The domain was then saved at its source, and restored there with `--paused`. The next daemon destroyed it.
**What caused it.** libvirt gives a restored domain the same reason for its pause as an arriving copy.
**The fix.** It is destroyed only if libvirt's status shows an incoming migration that has not begun to finish, or if it has no status yet (`Incoming::end_unfinished`).
**Its cost.** None. A start or a `virsh migrate` of that domain which is under way just as the daemon returns can still fail, and can be repeated.
**The test.** `tests/defects/deleting/restored_domain_is_taken_for_an_unfinished_copy.py`
