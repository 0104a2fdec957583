# A drain deletes a domain's checkpoints
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Incremental backups failed after a drain.
**What caused it.** The source undefined with its checkpoints, and nothing carried them.
**The fix.** They are saved with the definition, and redefined at the destination, without their copies of the domain's XML. A domain with more than the store takes (20 KiB, compressed) is refused. The source keeps a copy of each.
**The test.** `tests/e2e/test_domain_definitions.py::test_checkpoints_follow_a_domain_and_its_source_keeps_a_copy`
