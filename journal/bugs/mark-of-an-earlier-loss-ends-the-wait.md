# A host that is off through two losses of the store ends the wait for missing hosts
Cause: safe. State: open.

**Found by.** An independent tester of the last fixes to the control hosts.
**How it showed.** The acceptance was repeated for that host. A rack with a silent host that the store did not know was then called safe.
**What caused it.** Marks are compared by revision. That host's mark was of the first lost store, whose revisions had gone higher.
**What was tried.** Nothing yet. A mark of another loss could add a wait, but never end one.
**The test.** `tests/defects/safe/mark_of_an_earlier_loss_ends_the_wait.py`
