# An `uncordon` by an older coordinator leaves an unreadable record
Cause: store. State: fixed.

**Found by.** An independent review of the operator's tools, by reading. A developer then reproduced it.
**How it showed.** During an upgrade, a coordinator of 3253054 uncordons a place that this release has written. This release then cannot read the record.
**What caused it.** The older one keeps the checksum as an unknown field. With no other field before it, that stale checksum stood where a valid one does.
**The fix.** A place's record that has nothing but checksums is empty.
**Its cost.** A place's record that damage has cut to exactly its first six bytes is read as empty.
**The test.** `tests/unit/etcd/checksum_test.cc`, `AnOlderReleaseCanUncordonAPlace`
