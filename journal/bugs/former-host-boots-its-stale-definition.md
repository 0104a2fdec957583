# A former host boots a domain from its own stale definition
Cause: boot. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `85d903e` first describes it.
**How it showed.** By reading. A domain leaves a host that goes down before it undefines it. The domain is edited elsewhere, is lost there, and is restarted on the first host.
**What caused it.** Any note of that guest made a host prefer its own definition.
**The fix.** The record names the last instance that ran. A host uses its own definition only if the guest has run nowhere else since. The record has one more field.
**The test.** `tests/unit/agent/domain_rules_test.cc::DomainDefinitions.AreTheNewestOnlyIfTheGuestHasRunNowhereElseSince`
