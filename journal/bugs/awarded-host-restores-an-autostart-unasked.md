# A host that is lost as it ends an award later starts a second copy
Cause: doubled. State: fixed.

**Found by.** An independent test of the new `vm settle`, before its release.
**How it showed.** It returned, restored the autostart, and started the domain at its next boot.
**What caused it.** Other hosts were asked only if the domain was to start at once.
**The fix.** They are asked before any rebooted keeper frees a domain with autostart.
**The test.** `tests/defects/settle/settled_host_that_returns_autostarts_a_second_copy.py`
