# A host that runs domains is forgotten, and its rack is called safe
Cause: safe. State: fixed.

**Found by.** An independent check of the commands for lost hosts, before their release.
**How it showed.** A host's daemon was dead. `host forget` was accepted, and a drain of its rack then ended as safe.

**What caused it.** Records of its domains used to keep a host from being forgotten. A domain that is not moving has none now.

**The fix.** The command refuses a host whose last list has an active domain, or whose list is unknown, unless it is confirmed off.

**Test.** `test_a_host_that_has_lost_only_its_daemon_is_neither_off_nor_forgotten` in `tests/e2e/test_domain_settling.py`.
