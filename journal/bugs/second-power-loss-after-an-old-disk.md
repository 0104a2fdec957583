# A second loss of power, while a host boots a domain after an old disk, keeps that domain down
Cause: down. State: open.

**Found by.** An independent tester of the last fixes.
**How it showed.** The domain was transient and had a local disk. Its host then refused it, as if another host had written its definition.
**What caused it.** [The fix for old disks](old-disk-boots-an-old-definition.md) writes a note before the start, which lacks that the domain is this host's own. [The note after it](domain-is-no-longer-native-after-an-old-disk.md) has that.
**What was tried.** Nothing was built, for lack of time. The fix that caused it stays, since the bug that it mends lost data. The refusal names the path; add that to `guests.allow`.
**The test.** `tests/defects/down/second_power_loss_after_an_old_disk.py`
