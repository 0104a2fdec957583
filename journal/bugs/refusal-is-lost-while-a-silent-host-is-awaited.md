# A domain autostarts although the coordinator has said that another host runs it
Cause: doubled. State: fixed.

**Found by.** An independent test of [the check of autostarts](../autostart-check.md).
**How it showed.** A dead host's domain had been started elsewhere, from a copy of its local disk. The host returned while a third host was silent, and its daemon started 21 s after libvirtd. The domain ran twice.
**What caused it.** The daemon kept its whole answer back for up to 18 s, since another domain was still unknown. The hook's 30 s had begun earlier, so it gave up and started what has local disks.
**The fix.** The daemon prolongs the hold only if all objections are unknown. Otherwise it answers at once, and starts the unknown domains later.
**The test.** `tests/defects/doubled/refusal_is_lost_while_a_silent_host_is_awaited.py`.
