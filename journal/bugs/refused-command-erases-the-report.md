# A refused `drain --report` empties the last report
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A mistyped drain left a file of 0 bytes.
**What caused it.** The file was truncated when it was opened.
**The fix.** It is replaced only once there is a new report.
**The test.** `tests/e2e/test_commands.py::test_a_maintenance_window`
