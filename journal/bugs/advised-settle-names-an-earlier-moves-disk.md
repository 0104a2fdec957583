# After a restore, the advised `vm settle` boots a guest without its data
Cause: boot. State: fixed.

**Found by.** An independent review that recorded clients under faults.
**How it showed.** A domain got an external snapshot after the store's backup, and went down in its next move. After the restore, `vm settle` printed a command that named the overlay's backing file. That replaced the host's correct definition.
**What caused it.** The advice always preferred the store's file to the host's own. A restored store has the definition of an earlier move.
**The fix.** An end of the move prints a ready command only if its own files are the store's. Any other host does so only if the store knows the move. Otherwise the refusal lists the files of both, and leaves `FILE` to the administrator.
**The test.** `test_no_advice_names_the_disk_of_an_earlier_move` in `tests/e2e/test_settling_after_a_restore.py`
**The cost.** In those cases the administrator must type the files. So too for a definition that protocol 6 or an earlier one saved, which has no time.
