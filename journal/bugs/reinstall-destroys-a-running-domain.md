# After a reinstall, the daemon destroys a running domain
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The notes had been purged, and the new store had another host's domain of the same name.
**What caused it.** An instance without a note was taken for the leftover of an aborted move.
**The fix.** A destination notes each arrival before it starts it, and only that allows it to destroy an instance without a note.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_host_that_has_lost_its_notes_does_not_destroy_a_namesake`
