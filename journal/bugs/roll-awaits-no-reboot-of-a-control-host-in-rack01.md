# A roll of `r01` awaits no reboot of a control host in `rack01`
Cause: safe. State: fixed.

**Found by.** An independent review of `fdaebf85`.
**How it showed.** With `--reboots`, r02's command ran while r01's control host had yet to reboot. When both control hosts went down, the store had no majority.
**What caused it.** `note_boots()` compares a control host's `rack` with the rack's name exactly. `StoreQuorum` also accepts other spellings, as the manual says.
**The fix.** Both now ask `is_control_host_in()`.
**The test.** `tests/defects/safe/roll_awaits_no_reboot_of_a_control_host_in_rack01.py`
