# A colleague's roll lifts a stopped roll's cordon
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and rolls.
**How it showed.** An administrator went on by hand after a failed command. A colleague's roll of the same rack reopened it, and her reboot killed a guest.
**What caused it.** A roll of the same racks is a repeat, whoever gives it.
**The fix.** Such a repeat makes the roll the colleague's, in `started_by` too. The racks that it has called safe stay cordoned for the former administrator, unless `--ran` says that their work is done.
So a handover can need an `uncordon` by the former administrator, or `--force`.
**The test.** `tests/defects/safe/colleagues_roll_lifts_a_stopped_rolls_cordon.py`
