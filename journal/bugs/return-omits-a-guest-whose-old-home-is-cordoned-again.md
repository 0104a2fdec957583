# A return omits a guest whose old home is cordoned again
Cause: answers. State: fixed.

**Found by.** A second look at [the fix before it](return-omits-a-guest-for-an-old-drains-sake.md).
**How it showed.** `uncordon r01 --return` exited with 0, and left r01's guest in r02.
**What caused it.** The end of an old cordon was guessed from the last change of its place's record.
**The fix.** That record keeps the end of each cordon whose drain is kept. The guess remains for cordons that protocol 7 has ended.
**The test.** `tests/defects/routes/return_omits_a_guest_whose_old_home_is_cordoned_again.py`
