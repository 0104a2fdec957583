# A guest is shut down after its drain was cancelled
Cause: down. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** A stopped daemon went on, and obeyed an old request.
**What caused it.** The request had only a UUID.
**The fix.** The host asks the ledger whether the drain runs and the group allows it, and acts within 3 s of that question.
**The test.** `tests/defects/shutdown/guest_is_shut_down_after_its_drain_was_cancelled.py`
