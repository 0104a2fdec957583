# An overcommitted host does not restart a large domain of its own
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `0502a37` first describes it.
**How it showed.** After a reboot, a host with 1 GiB for guests refused its own domain of 2 GiB as "more than its record says", which was untrue.
**What caused it.** The check against a lying record compared the domain with the host's room alone.
**The fix.** A domain may always be as large as its record. The coordinator checks that size against the room of any other host.
**The test.** `tests/e2e/test_hostile_domains.py::test_only_a_domain_that_is_larger_than_its_record_is_refused_and_it_is_not_left_defined`
