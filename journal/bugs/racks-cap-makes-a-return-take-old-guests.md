# A rack's cap makes a return take the guests of an old drain
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** After `rack set-cap`, a host's return moved a guest that had left under an earlier cordon.
**What caused it.** `cordon_began()` takes the last change of the rack's record for the end of its cordon, if no drain of the rack has kept that end.
**The fix.** A change of a rack's cap no longer counts as the end of its cordon.
**The test.** `tests/defects/routes/racks_cap_makes_a_return_take_old_guests.py`
