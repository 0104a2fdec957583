# A return omits a guest for an old drain's sake
Cause: answers. State: fixed.

**Found by.** An independent review of `fdaebf85`.
**How it showed.** A guest of r01 was drained, and then parked in r02 with `vm move`. `uncordon r01 --return` said "Every guest is on r01" and exited with 0, while the guest stayed in r02.
**What caused it.** An older drain had taken that guest out of r02, whose cordon had since been lifted. `trails()` takes a `vm move` into such a place for a return home, and drops all later moves.
**The fix.** Such a move undoes only the drains that began while a place which the guest had left was still cordoned. `cordon_ended()` says that, and also which drains are kept for a return.
**The test.** `tests/defects/routes/return_omits_a_guest_for_an_old_drains_sake.py`
