# A renamed rack breaks its drains and passes its cap
Cause: cap. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `11e9431` first describes it.
**How it showed.** With no fault, 12 guests had 51 to 83 aborts, and an export used 7 times the rack's own cap.

**What caused it.** The old name's last leader stayed in the store. When that host led the renamed rack, the coordinator sent it both racks' orders in turn.

**The fix.** The coordinator does not follow a leader whose host has registered in another rack, nor count that rack as silent.

**The test.** `tests/integration/control/answers_test.cc`, `ALeaderIsNotSentTheCapOfItsRacksFormerName`
