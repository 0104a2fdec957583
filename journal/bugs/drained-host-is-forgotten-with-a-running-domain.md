# A drained host is forgotten although it runs a domain
Cause: safe. State: open.

**Found by.** An independent review of the changes to cordons, rolls and returns since `873581be`.
**How it showed.** A drained host lost its daemon and started a domain. `host confirm-off` saw that it was on. `host forget` accepted it, and its rack was called safe.
**What caused it.** `is_known_empty()` in `src/control/requests/forget_host.cc` takes an old drain and the last list for evidence, which "safe" does not.
**The fix.** None yet. The way to retire a host in `docs/setup.md` relies on this, so it needs another proof or an explicit word of the administrator.
**The test.** `tests/defects/safe/drained_host_is_forgotten_with_a_running_domain.py`
