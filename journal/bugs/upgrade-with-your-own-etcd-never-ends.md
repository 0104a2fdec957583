# With your own etcd, the upgrade from protocol 6 never ends
Cause: store. State: fixed.

**Found by.** An independent review of the upgrade.
**How it showed.** All hosts of a site with `store.external` were upgraded from `872b4a4a`. The API never answered again, and a domain that was then stopped could not be started. The coordinator logged that "the control host etcd-1 does not answer with this release".
**What caused it.** The fix of [an earlier bug](upgrade-fences-every-domain.md). `Coordinator::run()` waits for each name of `store.members`, although those of your own etcd are no control hosts.
**The fix.** With an external store, it waits for the control hosts that have published their settings.
**The test.** `tests/defects/store/upgrade_with_your_own_etcd_never_ends.py`
