# A drain enters a rack that cannot keep its cap
Cause: cap. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** One second carried 4.6 times the cap.
**What caused it.** The cap was checked only at the request, when that rack was cordoned.
**The fix.** Each plan leaves out a rack whose least cap is above the drain's. A rack that a staging has entered, or that outgrows the cap with moves under way, still gets that cap.
**The test.** `tests/defects/cap/drain_enters_an_uncordoned_rack_with_too_low_a_cap.py`
