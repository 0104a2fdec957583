# With your own etcd, a retired control host counts for ever
Cause: store. State: fixed.

**Found by.** An independent review of a site's own etcd.
**How it showed.** A control host was revoked and stopped. `gangwayd store remove` refused, and so did `rack set-cap` for its rack, "which has a control host".
**What caused it.** Only `remove_from_store()` erases `/gangway/settings/NAME`, and it needs the built-in store.
**The fix.** `gangwayd store remove` erases that record also if the host has no member.
**The test.** `tests/defects/store/control_host_cannot_be_removed_from_your_own_etcd.py`
