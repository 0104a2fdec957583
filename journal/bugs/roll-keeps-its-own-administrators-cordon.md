# A script for 0.2.0 that drains a rack before its roll stops, and the changelog has no step
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** `gangway drain r01 --to r02` and then `gangway roll r01 r02`, with one certificate, exited with 3 and left both racks cordoned.
**What caused it.** A roll now lifts only its own cordon, and not its administrator's. The changelog speaks only of different certificates.
**The fix.** The change stays, since that cordon may stand for other work. The changelog has the step.
**The test.** `tests/defects/routes/roll_keeps_its_own_administrators_cordon.py`
