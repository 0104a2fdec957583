# Forgetting a silent host drops the records of its running domains
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2546386` first describes it.
**How it showed.** `gangway host forget` succeeded for a host that was silent, and not known to be off. If it had lost power, its domains were never started, and the store lost their definitions.
**What caused it.** Silence was taken to mean that the host had given its domains up.
**The fix.** It is refused while the host has a domain that no manager owns. `gangway vm delete` gives up the record of a silent host's domain, by name.
**The test.** `tests/e2e/test_restart_unobserved.py::test_a_silent_host_is_not_forgotten_with_a_domain_that_ran_there`
