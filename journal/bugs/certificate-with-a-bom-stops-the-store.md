# A certificate with a byte order mark, or without its key, stops the store
Cause: store. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** A control host's new certificate or key had a byte order mark, or only one of them had been copied. Gangway's daemons coped, but etcd refused every new connection.
**What caused it.** etcd read the operator's files itself, at each handshake.
**The fix.** etcd reads a copy in memory of what its supervisor has loaded. A new certificate so reaches it up to 2 s later.
**The test.** `tests/defects/guards/certificate_with_a_bom_stops_the_store.py`
