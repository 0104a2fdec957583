# A host that is lost as it ends an award later starts a second copy
Cause: doubled. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** A domain was settled on its source, which lost power in its `after_move` hook and was confirmed off. The domain was started elsewhere, as advised. The source returned, restored the autostart and removed its move file, with no warning. After its next boot the domain ran twice.
**What caused it.** `as_winner()` asks the other hosts only if it would start the domain at once. After an award or a return it does not, but still restores the autostart.
**The fix.** They are asked before any rebooted keeper frees a domain with autostart.
**The test.** `tests/defects/settle/settled_host_that_returns_autostarts_a_second_copy.py`
