# After a restore, a settled domain gets an old TPM
Cause: boot. State: fixed.

**Found by.** A reading of `vm settle`.
**How it showed.** The store did not know a move, and both ends answered. `vm settle` accepted a third host with an older definition and TPM.
**What caused it.** `check_state()` was skipped for any host that might have run the domain last.
**The fix.** For such a move it is skipped only at the source, and at a host with the move's file.
**The test.** `tests/defects/settle/settle_after_a_restore_gives_an_old_tpm.py`
