# Forgetting a dead host erases the domains that wait for their restart
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `1e4d972` first describes it.
**How it showed.** `gangway host forget` succeeded for a host that had lost power while its domains still waited for room. They were never started, and the store lost the only definitions within reach.
**What caused it.** The new command gave up every domain that the host owned, in whatever state.
**The fix.** It is refused while one of them is lost, stopped or failed, or is being started there for another host. `gangway vm delete` gives such a domain up.
**The test.** `tests/e2e/test_restart_evidence.py::test_a_dead_host_is_not_forgotten_with_a_domain_that_waits_for_its_restart`
