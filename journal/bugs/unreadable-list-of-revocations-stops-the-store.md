# An empty `revoked.pem` stops the store, some time later
Cause: store. State: fixed.

**Found by.** An independent review of authorities and revocation.
**How it showed.** A control host was given an empty file. Both daemons logged that they kept the earlier list, and `status` called the store healthy. After etcd had stood still for five seconds, the store no longer served.
**What caused it.** `show_as_one_list()` links etcd to `tls.revoked` itself unless that has several lists, and so also if it has none. etcd then refuses every new connection.
**The fix.** While the file cannot be read, etcd is given the supervisor's last copy.
**The test.** `tests/defects/store/unreadable_list_of_revocations_stops_the_store.py`
