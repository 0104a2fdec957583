# A transient domain that its owner makes anew stays foreign
Cause: down. State: fixed.

**Found by.** An independent review of the fixes to restarts.
**How it showed.** A transient domain had arrived in a drain. Its owner destroyed it, and at once made it anew with the same UUID and a local disk. After a reboot its own host refused it, and named `guests.allow`.
**What caused it.** [`UUID.foreign`](hostile-transient-domain-becomes-native.md) went only if a list showed the domain inactive.
**The fix.** It also goes when the domain is taken up and libvirt's hook has seen a start that was no move's (`DomainReconciler::note`).
**Its cost.** None. Without the hook the domain still stays foreign.
**The test.** `tests/defects/down/domain_that_is_made_anew_stays_foreign.py`
**Later.** `domain_that_is_made_anew_stays_foreign.py` was deleted with the feature that it tested.
