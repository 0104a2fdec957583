# A backup starts a second copy of a guest on a host that was off
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `6297232` first describes it.
**How it showed.** The store was restored from a backup. A host with a mark from before the backup booted a guest that had since moved and still ran, before the other hosts had disputed the store.
**What caused it.** The 8 s in which hosts may dispute a store held back restarts only on hosts without a mark.
**The fix.** They hold back every restart. After a blackout, or a restart of the coordinator's daemon, guests start up to 8 s later.
**The test.** `tests/e2e/test_wrong_store.py::test_a_backup_restarts_no_guest_on_a_host_with_an_old_mark_before_others_could_dispute_it`
