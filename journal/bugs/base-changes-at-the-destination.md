# A shut-off domain arrives on a base image that has changed since it was compared
Cause: disks. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** The base was placed first, and the domain's own disks followed. Meanwhile it was replaced or removed at the destination, where no domain named it yet. The move committed.
**What caused it.** Only the source looked at its read-only files again.
**The fix.** So does the destination, just before the handover. It costs one `stat` for each file.
**The test.** `tests/e2e/test_last_copies.py::test_a_base_that_changes_at_the_destination_is_noticed`
