# A drained host is forgotten although it runs a domain
Cause: safe. State: fixed.

**Found by.** An independent review of the changes to cordons, rolls and returns since `873581be`.
**How it showed.** A drained host lost its daemon and started a domain. `host confirm-off` saw that it was on. `host forget` accepted it, and its rack was called safe.
**What caused it.** `is_known_empty()` in `src/control/recover/forget_host.cc` takes an old drain and the last list for evidence, which "safe" does not.
**The fix.** An old drain is no longer [evidence](../evidence-that-maintenance-is-over.md). A host with libvirt must be confirmed off or renamed, or the administrator gives `--has-left`.
**The test.** `tests/defects/safe/drained_host_is_forgotten_with_a_running_domain.py`, and `DomainsTest.AnOldDrainDoesNotShowThatASilentHostIsEmpty`
