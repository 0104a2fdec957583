# A roll's dry run passes a window that is too short
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** With `--until 1s` and a plan of 5 s, the dry run exited with 0. The roll then stopped before its first rack.
**What caused it.** `RollApi::plan()` does not look at the window.
**The fix.** None yet. It could name that as an obstacle.
**The test.** `tests/defects/routes/roll_dry_run_ignores_its_window.py`
