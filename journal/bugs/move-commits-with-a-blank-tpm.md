# A move commits with a blank TPM
Cause: memory. State: fixed.

**Found by.** An independent review of the moves of `67402373`.
**How it showed.** With a full disk at the destination, the next boot had a new TPM.
**What caused it.** swtpm tells nobody if it cannot store the state that it is given.
**The fix.** The destination checks that the file was rewritten, and syncs it before the handover.
**The test.** `tests/defects/bytes/move_commits_without_its_tpm.py`
