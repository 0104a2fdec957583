# Pausing a drain throws away pages that have crossed
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `08b308c` first describes it.
**How it showed.** With no fault, up to half of a drain's pages crossed twice, and the report said that none was resent.
**What caused it.** Once a move was aborted, its destination stopped fetching the bases of replies that had arrived, and its neighbours refused them.
**The fix.** Bases are fetched for as long as the source waits. The ledger permits that until the source has reported the end of the move; a source's ticket is still needed.
**The test.** `tests/integration/agent/cancelled_move_test.cc::AReplyWhoseBasesAreOnANeighbourIsKept`; `tests/e2e/test_no_resends.py`; and the simulator's drains with no fault, half of which are paused
