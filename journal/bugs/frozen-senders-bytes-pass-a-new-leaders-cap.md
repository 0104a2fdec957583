# A frozen daemon's bytes pass a new leader's cap
Cause: cap. State: fixed.

**Found by.** A developer, in [the fix for one leader](frozen-senders-bytes-outlast-their-room.md).
**How it showed.** One second had 1.09 times the cap. A path lost only large packets, its sender froze, its rack's leader died, and its receivers lost the store.
**What caused it.** A new leader left room for earlier grants until they expired. A frozen daemon closes no connection then, and its receiver waits for a minute.
**The fix.** A new leader leaves that room until the receiver must have given up. The fullest second then had 0.85 times the cap.
**The cost.** A leader cannot know whether any sender is frozen. So each change of leader costs an eighth of the cap for 65 s, and no longer for 5. It costs half without [the old leader's promise](../failover.md), as under a thin cap or at a second change in that time. By arithmetic a drain that fills its cap takes up to 7.5 s or 30 s longer.
A receiver could instead close a silent connection whose grants its own leader has not renewed. That would cost nothing, but miss a path on which bytes still trickle, so it was not built.
**The test.** `tests/defects/cap/frozen_senders_bytes_pass_a_new_leaders_cap.py`, `UplinkTest.NewLeaderLeavesRoomUntilAFrozenSendersReceiverHasGivenUp`
