# A restore that failed is reported as `restored`
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The last event of a guest that never ran again said `restored`, and so did its drain's count.
**What caused it.** The event was written with the decision, and a failure had none.
**The fix.** The event `not_started` takes it back, also from the count. After a failure, `restored` or `rebooted` is written only once the guest runs.
**The test.** `tests/e2e/test_restart_gate.py::test_a_start_that_fails_is_tried_again_and_the_domain_keeps_its_autostart`, `tests/e2e/test_lost_guests.py::test_a_guest_that_one_host_cannot_start_goes_to_another_and_one_that_none_can_says_so`
