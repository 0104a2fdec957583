# A domain that stopped on its host, and then ran on another, autostarts on its old disks
Cause: doubled. State: fixed.

**Found by.** An independent test of [the check of autostarts](../autostart-check.md).
**How it showed.** A host shut down cleanly, and did not return. Its domain was started elsewhere, got an overlay, and was stopped. The host then returned, and booted the domain on the overlay's base.
**What caused it.** The host's roster still had the domain as stopped there. Both hosts thus seemed to have run it last, and the caller's own entry won.
**The fix.** A stop is forgotten when a live host runs the domain.
**The test.** `test_a_domain_that_stopped_here_and_then_ran_elsewhere_does_not_autostart` in `tests/e2e/test_second_copies.py`.
