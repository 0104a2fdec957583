# A test's count of restores fails by chance
Cause: chance. State: open.

**Found by.** A test that failed by chance.
**How it showed.** `test_power_is_lost_on_any_set_of_hosts_before_the_commit[store too]` failed once under load. The store and the destination had lost power. The move committed, and the guest was restored from that image, where the test expects the source's paused instance. It resumed from the same pause, and the audit passed.
**What caused it.** Not proven. A new coordinator that does not yet see the source as live probably has the image saved from the mirror (`uncommitted_moves.cc`).
**What was tried.** Nothing yet. Either the coordinator waits for the source, or the test must accept both outcomes, and demand the same pause of each.
**The test.** That test, in `tests/e2e/test_commit.py`. It is not marked, since it nearly always passes.
