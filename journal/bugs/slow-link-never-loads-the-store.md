# A control daemon behind a slow link never loads the store
Cause: store. State: fixed.

**Found by.** An independent review of the fixes to the store.
**How it showed.** With 1.2 MB of records and a link of 600 kbps, a control daemon that restarted never became ready, and kept its link full.
**What caused it.** Since [a fix](damaged-member-leaves-stale-records.md), each page of 4,000 records must also come from another host, within 20 s. Each new try asked for as much again.
**The fix.** After a page has not come in time, the next try asks for an eighth as many records at once, down to 60.
**Its cost.** Such a load loses 20 s for each step down. A member that is slow still has the third asked too, so two copies cross a slow link.
**The test.** `Etcd.ALoadEndsBehindASlowLink`, `tests/defects/store/slow_link_never_loads_the_store.py`
