# The example puts control hosts outside all racks
Cause: safe. State: fixed.

**Found by.** A review of the shipped settings.
**How it showed.** `control.toml` was shipped with `rack = "outside"`. Unedited, it let a drain call a rack safe that had the store's majority.
**What caused it.** The example made a claim about the site. A comment asked for an edit, and nothing enforced it.
**The fix.** The example names no real place. Such a control host counts as in any rack, so the drain of a whole rack is refused with the advice to set `rack`.
**The test.** `tests/defects/safe/example_puts_control_hosts_outside_all_racks.py`
