# A domain stays in its quiet stop until the store answers
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** The source's daemon died in a quiet stop while the store had no majority. The next daemon kept the domain paused, and kept others from resuming it.
**What caused it.** Its note of a hold did not say that no root could have been sent.
**The fix.** The note says so, and the next daemon resumes the domain as it adopts it. If libvirtd is down then, the ledger decides as before. If it hangs, the daemon's start waits 20 s for each such domain.
**The test.** `tests/e2e/test_latch.py::test_a_quiet_stop_ends_without_the_store_though_the_daemon_restarts_in_it`
