# A comment in the list of revocations stops the store
Cause: store. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** `revoked.pem` began with a comment. Gangway loaded it, but etcd refused every new connection, so no command worked after the next restart.
**What caused it.** A file with one list was shown to etcd as it was, and etcd takes for DER whatever does not begin as PEM does.
**The fix.** etcd gets the file itself only if that equals the supervisor's own copy, byte for byte. Otherwise it gets the copy.
**What is left.** etcd refuses new connections for up to a second, until the supervisor has seen such a file. Your own etcd reads the file as it is.
**The test.** `Supervisor.EtcdRefusesACertificateThatOnlyTheSecondListRevokes`, and `tests/defects/store/list_with_a_preamble_stops_the_store.py`
