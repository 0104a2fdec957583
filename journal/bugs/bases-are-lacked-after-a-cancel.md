# Pages are pulled again after a cancel, for want of bases that had arrived
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `08b308c` first describes it.
**How it showed.** A cancelled move reported `lacked_bases`, with no fault.
**What caused it.** Once the instance had ended, arriving pages were stored and acknowledged, but their hashes were not noted. So the vault's good copy was taken for a wrong base.
**The fix.** The hashes are noted even if the instance cannot take the pages.
**The test.** `tests/integration/agent/cancelled_move_test.cc::BasesThatArriveAfterTheInstanceHasEndedAreFound`
