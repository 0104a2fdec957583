# An expired certificate that no member has used keeps its connection to etcd for up to an hour
Cause: hostile. State: open.

**Found by.** The test of each kind of connection against each change of the TLS files.
**How it showed.** Its open connection still worked 45 s after the date.
**What caused it.** etcd does not say whose connections it has, so no supervisor knows that date.
**The fix.** Only a bound: no connection to etcd lasts over an hour. To end it on time takes [a proxy that opens the TLS](../store-trust.md).
**The test.** `tests/defects/guards/unknown_expired_certificate_keeps_its_connection_to_etcd.py`
