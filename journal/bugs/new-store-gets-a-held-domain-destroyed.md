# After a loss of the store, a returning source destroys a guest that never left
Cause: deleting. State: fixed.

**Found by.** An independent review of the last fixes.
**How it showed.** A source's daemon died in a pause, and the guest ran on. Its `run_dir` was emptied, and an empty store was accepted. The next daemon took the domain up anew, and then destroyed it.
**What caused it.** A source [asks how its last move ended](namesake-gets-a-deleted-domain-destroyed.md), which a new store cannot tell. That fix had replaced a rule that covered a running guest.
**The fix.** A held domain that its own host is taking up anew is never destroyed.
**The test.** `tests/defects/arrival/new_store_gets_a_held_domain_destroyed.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `new_store_gets_a_held_domain_destroyed.py`.
