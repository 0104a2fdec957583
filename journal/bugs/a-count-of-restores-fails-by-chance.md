# A test's count of restores fails by chance
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** `test_power_is_lost_on_any_set_of_hosts_before_the_commit[store too]` failed once under load. The store and the destination had lost power. The move committed, and the guest was restored from that image, where the test expected the source's paused instance.
**What caused it.** The test allowed one of two right outcomes. The logs show a new coordinator that found the destination unreachable a second before it learnt of the reboot. It cannot tell that from a dead daemon, so it had the image saved from the mirror. The guest resumed from the same pause.
**The fix.** The test was replaced. In each round that loses the destination and not the source, it now demands the memory of that very pause. It accepts the commit only if the store was lost too, and then demands a restore from the image. `docs/recovery.md` names this outcome.
**The test.** That test, in `tests/e2e/test_commit.py`.
