# A second loss of power, while a host boots a domain after an old disk, keeps that domain down
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes.
**How it showed.** The domain was transient and had a local disk. Its host then refused it, as if another host had written its definition.
**What caused it.** [The fix for old disks](old-disk-boots-an-old-definition.md) writes a note before the start, which lacks that the domain is this host's own. [The note after it](domain-is-no-longer-native-after-an-old-disk.md) has that.
**The fix.** The first note keeps that, if this host wrote the store's definition. The next boot believes it only if the guest has run nowhere since.
That note now also stands for the one that it replaces. Before, a start that failed after the second loss removed the guard of the old definition; that was seen by reading, and has no test. There is no cost.
**The test.** `tests/defects/down/second_power_loss_after_an_old_disk.py`, and `DomainNotes` in `tests/unit/agent/domain_rules_test.cc`
**Later.** `second_power_loss_after_an_old_disk.py` was deleted with the feature that it tested.
