# An etcd that keeps dying lets an old disk undo a write
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d7c0864` first describes it.
**How it showed.** A write was on two members, and all three lost power. One of the two came back with an old disk. On the other, etcd could not
start for a reason that was not its disk, such as a port in use. Two seconds later the store served without the write. An independent review found it.
**What caused it.** The fix for [a damaged database](one-damaged-database-keeps-the-store-down.md) took any three deaths for a lost disk.
**The fix.** The supervisor follows the trees of the database. If they are whole, the member is passed over only if another log reaches as far as its own.
Otherwise the store waits, says why, and tries that member again each minute. It costs availability: `--abandon` is needed if the cause cannot be mended.
**The test.** `tests/integration/etcd/recovery_test.cc::AnEtcdThatKeepsDyingDoesNotLetAnOldDiskUndoAWrite`
