# An accepted backup calls a rack safe in which an unknown host stands
Cause: safe. State: fixed.

**Found by.** An independent review of the operator's tools, by reading. A developer then reproduced it.
**How it showed.** A host joined after the backup, and was silent when that was accepted. A drain of its rack said "safe to switch off".
**What caused it.** Only the hosts in the store were asked.
**The fix.** Each mark has a digest of its store's hosts. `store accept` keeps that of the latest mark, and no place is safe until this store has had the same hosts.
**Its cost.** The digest names no host and no rack, so all places wait. If the sets can never be the same, `store accept --no-hosts-missing` ends the wait. A mark that an earlier release wrote has no digest,
and one that is a few seconds old lacks a host that joined in those seconds.
**The test.** `tests/e2e/test_old_orders.py`, `test_no_rack_is_safe_while_an_accepted_backup_lacks_a_host`
