# An accepted backup repeats a drain that had ended
Cause: safe. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** The backup's drain emptied a rack that was in service again, and shut a guest down. In a roll it moved a guest into the rack that was being switched off.
**What caused it.** The acceptance left drains and rolls running.
**The fix.** It cancels every open drain, roll and staging before the store decides again.
**The test.** `tests/integration/control/restored_store_test.cc`, `tests/defects/store/accepted_backup_repeats_a_drain_and_shuts_a_guest_down.py`, `tests/defects/store/accepted_backup_makes_a_roll_switch_off_a_guest.py`
