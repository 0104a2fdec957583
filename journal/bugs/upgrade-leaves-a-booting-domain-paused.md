# The upgrade leaves a booting domain paused, and `vm settle` says that it runs
Cause: paused. State: fixed.

**Found by.** An independent review of the upgrade.
**How it showed.** A host rebooted just before the last control host was upgraded from `872b4a4a`. Its domain stayed paused and fenced. The event advised `virsh start`. `vm settle` said "db runs on r01-h01", and it was still paused. `tests/e2e/upgrade_orders.py` failed once in this way.
**What caused it.** That release holds a domain that it boots until the ledger has agreed. `read_note()` takes the hold for a doubt, although the coordinator has written a verdict. Nothing in this release resumes a domain with an old hold.
**The fix.** The coordinator writes a verdict for the very instance that was being booted, and its host carries the old hold over. Any other held instance still waits for an administrator.
**The test.** `tests/defects/store/upgrade_leaves_a_booting_domain_paused.py`
