# A stalled drain never gives up while domains come and go
Cause: stalls. State: fixed.

**Found by.** An independent review of the core.
**How it showed.** A drain waited for a dead daemon. On another of its hosts a manager started a domain every 30 s, for 3 s. After 244 s the drain still ran.
**What caused it.** Each fall in the number of records there counted as progress, even one that only undid a rise.
**The fix.** A domain that was first taken up during the drain is counted only once it has been handed over. Handovers are counted by themselves, since a tester found that the first version missed that of such a domain.
**The test.** `tests/defects/stalls/short_lived_domains_keep_a_drain_running.py` and `handover_of_a_late_domain_is_no_progress.py`, which run only with `GANGWAY_SLOW_SCRIPTS=1`
