# A roll misjudges its window
Cause: answers. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** It started racks after `--until`, or none at all after a paused drain.
**What caused it.** A time of day was sent as a length. A failed command was not timed, and a pause was.
**The fix.** A time of day is sent as a time, for `--deadline` too. A drain stores how long it was paused.
**The test.** `tests/defects/routes/roll_starts_after_its_window_has_ended.py`, `tests/integration/control/roll_test.cc`
