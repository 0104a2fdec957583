# After a boot from an old disk, a host no longer trusts its own domain
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes.
**How it showed.** A transient domain with a local disk stayed down at the next loss of power.
**What caused it.** [That boot](old-disk-refuses-a-local-disk.md) noted the domain as one that another host had written.
**The fix.** The note keeps what it said, if this host wrote the store's definition.
**The test.** `tests/defects/down/domain_is_no_longer_native_after_an_old_disk.py`
**Later.** `domain_is_no_longer_native_after_an_old_disk.py` was deleted with the feature that it tested.
