# A roll stages its next racks into each other
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** With `--at-once 2 --return`, both racks were called staged, and their drains then sent every page again.
**What caused it.** With `--return`, `request_for()` in `staging_ahead.cc` excludes no destination.
**The fix.** Racks that are to be drained together are staged only into others. If there is none, the roll says so.
**The test.** `tests/defects/routes/roll_stages_into_a_rack_that_it_drains_too.py`
