# Two returns of two racks each wait for the other
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** Each administrator had drained one rack. Each `uncordon --return` of both racks exited with 1, and lifted nothing.
**What caused it.** A refused return gives up only the places that another holds too.
**The fix.** A refused return gives up its administrator's cordons.
**The test.** `tests/defects/routes/two_returns_of_two_racks_each_wait_for_the_other.py`
