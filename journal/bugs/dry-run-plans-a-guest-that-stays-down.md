# The dry run plans a move for a guest that cannot be started
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** A lost domain's disk was missing. The doctor and the dry run exited with 0. The drain waited 2 minutes, and left it behind.
**What caused it.** Such a guest used to become `failed`, which the dry run names. Since an earlier fix it stays `stopped`.
**The fix.** The dry run refuses a guest whose restart has failed, or waits for something, and gives that reason.
**The test.** `tests/defects/answers/dry_run_plans_a_guest_that_stays_down.py`
