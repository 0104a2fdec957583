# A roll stages its next racks into each other
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** With `--at-once 2 --return`, both racks were called staged, and their drains then sent every page again.
**What caused it.** With `--return`, `request_for()` in `staging_ahead.cc` excludes no destination.
**The fix.** None yet. It could leave out the racks that will be cordoned together.
**The test.** `tests/defects/routes/roll_stages_into_a_rack_that_it_drains_too.py`
