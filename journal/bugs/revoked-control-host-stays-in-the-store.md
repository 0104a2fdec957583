# A revoked control host stays a member of the store
Cause: store. State: open.

**Found by.** An independent tester of the operator's tools.
**How it showed.** A control host was revoked as the documents said. Its etcd went on receiving every record, the vaults' keys too, and its writes were committed.
**What caused it.** etcd applies the revocation list only to connections that it accepts. The other members went on calling the revoked one.
**What was tried.** The supervisors removed a member whose peer port showed a revoked certificate (0d703351). That worked within 3 s, but [could stop the store for good](revocation-and-a-loss-stop-the-store.md), and was undone. A host that had been taken over could also hide its certificate from them. Another try must first make recovery go by the voters in the best log.
**The test.** `tests/defects/store/revoked_control_host_stays_in_the_store.py`
