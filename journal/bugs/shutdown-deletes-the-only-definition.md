# A shutdown deletes the only definition, after an undone handover
Cause: deleting. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The destination's QEMU had died at the handover. Much later the domain was stopped, and Gangway undefined it.
**What caused it.** The handover's word that the source has a leftover was never taken back.
**The fix.** The return to the source erases it. And a domain that was stopped on a host is never taken for a leftover there, which also covers such words in older stores.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_domain_that_came_back_from_a_handover_stays_defined_when_it_stops`, `tests/unit/ledger/uncommitted_test.cc::Uncommitted.ADomainThatReturnsIsNoLeftoverAtItsSource`, `tests/unit/agent/domain_rules_test.cc::DomainDefinitions.OfAStoppedDomainAreNoLeftovers`
