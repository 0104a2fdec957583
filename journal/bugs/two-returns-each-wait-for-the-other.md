# A cordon stays although all its holders have run `uncordon --return`
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** Each of two administrators was told that the rack stays cordoned for the other.
**What caused it.** A return is refused before it releases its own cordon, and its message leaves that holder out. A plain `uncordon` releases it.
**The fix.** Such a return gives up its own cordon, as a plain `uncordon` does, and then fails in the same way.
**The test.** `tests/defects/routes/two_returns_each_wait_for_the_other.py`
