# A host that is off through two losses of the store ends the wait for missing hosts
Cause: safe. State: fixed.

**Found by.** An independent review of the last fixes to the control hosts.
**How it showed.** The acceptance was repeated for that host. A rack with a silent host that the store did not know was then called safe.
**What caused it.** Marks are compared by revision. That host's mark was of the first lost store, whose revisions had gone higher.
**The fix.** Each mark counts the losses that came before its store, and marks are ordered by that first. A store that is accepted counts one more than the latest mark that disputed it. So the count rises even if the same backup is restored twice.
**Its cost.** Two bytes in each call to the ledger, and in its reply, once a store has been accepted.
**What it does not cover.** A restore that no host disputed, because all were off, is not counted.
**The test.** `AcceptedStoreTest.AMarkOfAnEarlierLossDoesNotEndTheWait`, `tests/defects/safe/mark_of_an_earlier_loss_ends_the_wait.py`
