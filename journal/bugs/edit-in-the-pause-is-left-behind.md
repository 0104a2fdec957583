# An edit at the end of a move is left behind, or deleted
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** `virsh define` succeeded in the pause, and the destination got the old definition.
**What caused it.** A held domain was not read again, and a change from "not defined" did not count.
**The fix.** The source compares the stamp just before it sends the root, and aborts if it differs. That adds five `stat` calls and one small read to the pause. Of a later edit the source keeps a copy, with an event.
**The test.** `tests/e2e/test_domain_definitions.py::test_an_edit_in_the_pause_follows_the_domain`
