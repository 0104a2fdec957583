# A domain that was stopped during an outage of the store is booted after a loss of power
Cause: boot. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** `test_what_was_stopped_or_saved_after_the_store_went_down_stays_so` failed once under load: the stopped domain was booted.
**What caused it.** The daemon took a dead process that libvirt still listed for a domain that had been started again, and removed the hook's note of the stop. But the list was from just before the stop. The next list put the note back, unless the daemon had died by then.
**The fix.** The daemon removes that note only if the hook has noted a later start, or if there is no hook.
**The test.** `tests/defects/boot/old_list_erases_the_note_of_a_stop.py`
**Later.** `old_list_erases_the_note_of_a_stop.py` was deleted with the feature that it tested.
