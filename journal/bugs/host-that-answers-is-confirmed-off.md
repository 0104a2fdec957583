# A host whose address answers is confirmed off
Cause: doubled. State: fixed.

**Found by.** An independent check of the commands for lost hosts, before their release.
**How it showed.** Only the destination's daemon had died. `host confirm-off` returned the domain to its source, where `virsh start` made a second copy.

**What caused it.** The command asked only whether the rack's leader still heard the daemon.

**The fix.** It also knocks at the host's address. If that answers, and no new boot registers within 5 s, it refuses.

**Test.** `test_a_host_that_has_lost_only_its_daemon_is_neither_off_nor_forgotten` in `tests/e2e/test_domain_settling.py`.
