# A domain is forgotten if its new host fails just after `virsh migrate`
Cause: down. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** In the check of the promises, a domain's new host lost power 0.3 s after the domain had left the list. The domain stayed shut off when the host returned, and was in no list and no event.
**What caused it.** The old host's report removed the record, unless the new host had claimed the domain by then. Its daemon had not yet seen it.
**The fix.** The old host says that the domain was migrated, and the record stays, as `stopped`, while any host is silent. libvirt's hook notes on the new host that the domain runs, so that host lists it when it returns, and starts it.
No other host starts it unasked, since it may have been migrated out of the cluster; `gangway vm reboot` does. It costs one sync when others start a domain.
**The test.** `tests/e2e/test_restart_unobserved.py::test_a_domain_is_kept_if_its_new_host_fails_before_it_has_seen_it`
