# The dry run passes the domains of a host whose hook cannot be run
Cause: answers. State: fixed.

**Found by.** A developer, while going through [the refusals that are not foretold](../refusals.md).
**How it showed.** A host's `before_move` hook was missing or not executable. The dry run exited with 0, and the drain refused every domain of that host at once. The doctor named the hook, but no guest.
**What caused it.** The dry run left hooks out altogether, since it must not run them.
**The fix.** A host that is asked for its unmovable domains looks for the program, as the doctor does. That costs one `access` for each domain.
**The test.** `tests/e2e/test_domain_refusals.py::test_a_hook_that_cannot_be_run_is_foretold_and_none_is_run`
