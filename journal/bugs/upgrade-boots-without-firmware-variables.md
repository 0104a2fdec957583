# After an upgrade, a domain is booted elsewhere from an old record
Cause: boot. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5f7d5ad` first describes it.
**How it showed.** In an upgrade in place, one host lost power before its new daemon had run. Its UEFI domain was booted on a neighbour, with blank firmware variables.
**What caused it.** The earlier release listed no needs for a boot, and an empty list was read as "needs nothing". Nor did it record where a domain last ran, so by reading any host with an old note took its own definition for the newest.
**The fix.** A record says that it lists those needs. Without that the domain waits for its own host, or for `gangway vm reboot`, even if it has neither UEFI nor a TPM. Without a last run, only the host that lost the domain boots its own definition.
**The test.** `tests/e2e/test_domain_changes.py::test_a_domain_that_an_earlier_release_recorded_waits_for_its_host`, `tests/unit/agent/domain_rules_test.cc::DomainDefinitions.AreTheNewestOnlyIfTheGuestHasRunNowhereElseSince`
