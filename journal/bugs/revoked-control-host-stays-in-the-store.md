# A revoked control host stays a member of the store
Cause: store. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** A control host was revoked as the documents said. Its etcd went on receiving every record, the vaults' keys too, and its writes were committed.
**What caused it.** etcd applies the revocation list only to connections that it accepts. The other members went on calling the revoked one. Control daemons do not close the connections that they have to its etcd either.
**What was tried.** The supervisors removed a member whose peer port showed a revoked certificate (0d703351). That worked within 3 s, but [could stop the store for good](revocation-and-a-loss-stop-the-store.md), and was undone. A host that had been taken over could also hide its certificate from them.
**The second try** left the voters as they were. The supervisors changed that member's peer URL to one that leads nowhere, and changed it back once its supervisor showed a good certificate.
To the majority and to recovery it was then a member that is down, and the script that had caught the first try passed. It was not kept, for two reasons:

- **It could stop the store for good too.** Giving the address back is a write, which needs a majority. A member without its address can still call the others, and catch up from their logs.
  But etcd cuts its log every 20,000 entries, and must call a member to send it a snapshot. So if one more member was then lost, the revoked one could not catch up without its address, nor get that without its own vote.
  With a new certificate and `--abandon`, the store was still down after 150 s, in both of two runs. Without the revocation it came back.
- **It does not bind a host that has been taken over.** The change goes through the log in which that host still votes and writes, and ends no open connection. The host can write its address back, or hide its certificate from the supervisors.
  The revoked member was cut off in only two of four runs. In the other two it was etcd's leader.

**The fix.** [An explicit removal](../store-removal.md): the administrator changes `store.members`, and `gangwayd store remove` makes etcd follow. `gangway status` fails until then.
Control daemons no longer use a connection to a member whose certificate is revoked.
**The second fix** closes the time until that removal. Supervisors [restart their etcd, and give it only the other members' certificates](../store-revocation.md).
**The test.** `tests/integration/etcd/admissions_test.cc`, `tests/e2e/test_store_removal.py` and `tests/integration/etcd/removal_test.cc`. `tests/defects/store/revoked_member_that_is_behind_never_returns.py` shows what stopped the store in the second try.
