# A lower cap is acknowledged, and a rack that is cut off from the coordinator passes it
Cause: cap. State: fixed.

**Found by.** An independent review of the record of `8446fa29`.
**How it showed.** In a move at 12 Mbps, the source's rack was cut off from the coordinator alone. Its cap was set to 2 Mbps, with success. For about 5 s it sent up to 5.3 times that.
**What caused it.** A leader hears of a cap only in the coordinator's `SyncRack`, but may grant for as long as any ledger confirms its lead. The request is answered once the cap is stored.
**The fix.** The reply to either `set-cap` waits until every rack's leader has acknowledged its cap, or the rack has been given up on.
**The test.** `tests/defects/cap/lowered_cap_does_not_reach_a_rack.py`, `DrainTest.ARackHasTheLeastOfItsCaps`
