# A backup's order to start a domain is followed again
Cause: doubled. State: fixed.

**Found by.** A developer, while mending `store accept`.
**How it showed.** A backup had a domain as BOOTING on a live host. After `store accept`, that host booted it, although it ran on another.
**What caused it.** The order had passed the restart's checks in the backup's time, and a host follows it without asking again.
**The fix.** `store accept` marks each such order (`Restart.stale_instance`) before the host follows the store. A host that does not run the domain reports a failed start. So the domain is STOPPED, and is searched for like any other.
**Its cost.** Such a domain has a `not_started` event, and waits for silent hosts.
**The test.** `tests/e2e/test_old_orders.py`, `test_a_backups_order_to_start_a_domain_is_not_followed`
