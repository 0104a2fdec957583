# A lost guest is listed as running while hosts dispute the store
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2546386` first describes it.
**How it showed.** An older store was put back, and the hosts were rebooted. Their guests were listed as `running`.
**What caused it.** The coordinator changes no guest's record in a store that is disputed.
**The fix.** `gangway vm list` goes by the proof too, and says that the guest waits for a store that the hosts trust.
**The test.** `tests/e2e/test_restart_unobserved.py::test_a_lost_guest_is_not_listed_as_running_while_the_store_is_disputed`
