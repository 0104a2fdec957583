# With your own etcd, a revoked control host keeps its access, unreported
Cause: store. State: fixed.

**Found by.** An independent review of a site's own etcd.
**How it showed.** A control host was revoked. Its open connection went on reading the store, and `gangway status` and `doctor` exited with 0.
**What caused it.** Only members of the store are checked for revocation, and with `store.external` a control host is none. The manual does not say that such an etcd must be restarted.
**The fix.** With an external store, `status` makes a handshake with each control host, and fails while one is revoked and answers. The manual has the steps. A host that hides its certificate is not reported.
**The test.** `tests/defects/store/revoked_control_host_keeps_your_own_etcd_unreported.py`
