# A roll's dry run passes a window that is too short
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** With `--until 1s` and a plan of 5 s, the dry run exited with 0. The roll then stopped before its first rack.
**What caused it.** `RollApi::plan()` does not look at the window.
**The fix.** The dry run judges its first drain by the roll's own rule, and names a missed window as an obstacle.
**The test.** `tests/defects/routes/roll_dry_run_ignores_its_window.py`
