# Domains that share a disk with `cache='unsafe'` are restarted on different hosts
Cause: boot. State: fixed.

**Found by.** An independent review of the later fixes to domains.
**How it showed.** Two domains shared a writable disk through their host's page cache. After a loss of power they were booted on two hosts, each of which would cache it for itself.
**What caused it.** [A fix](domain-with-a-snapshot-is-never-restarted.md) let domains with `cache='unsafe'` be restarted. The rule for shareable disks had relied on that refusal.
**The fix.** That rule names `unsafe` too.
**The test.** `tests/defects/down/domains_that_share_a_cached_disk_are_parted.py`
**Later.** `domains_that_share_a_cached_disk_are_parted.py` was deleted with the feature that it tested.
