# An administrator's `uncordon` lifts the cordon of another's roll
Cause: safe. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A roll had stopped at a failed command. A colleague ended an earlier drain with `uncordon --return`, without `--force`. The rack was filled, while the roll's report still said that it had cordoned it.
**What caused it.** `release_cordon()` drops the holder for rolls whoever asks. The manual says that `uncordon` lifts only one's own cordon.
**The fix.** A roll's cordon belongs to the administrator who has started that roll, also after `rolls cancel`. Others need `--force`. If another's roll takes that rack, the first administrator becomes a holder by name (`RolledRackTest.AnothersRollLeavesTheCordonOfACancelledOne`).
**The test.** `tests/defects/safe/colleagues_return_lifts_a_stopped_rolls_cordon.py`
