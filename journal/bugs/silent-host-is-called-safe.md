# A host that cannot be asked is called safe to switch off
Cause: safe. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After a drain, the host's daemon was stopped and a domain was started there. `drains watch` and `drains report` exited with 0. So did a new drain, if the power probe had once found that host off.

**What caused it.** Only the closing of a drain asked for an answer from each libvirt. Later answers took silence for an empty host, and went by old probes.

**The fix.** `why_not_safe` takes evidence that was gathered for that one answer, and older lists count as none. A silent host must be found off by a probe made for that answer, or have an administrator's word. Without a probe, a host that has been switched off is no longer called safe. An administrator's word cannot notice that the host was switched on again while its daemon stays down.

**The test.** `tests/e2e/test_safe.py::test_a_host_that_cannot_be_asked_is_safe_only_while_it_is_off`
