# A frozen daemon's bytes pass a new leader's cap
Cause: cap. State: open.

**Found by.** A developer, in [the fix for one leader](frozen-senders-bytes-outlast-their-room.md).
**How it showed.** One second had 1.09 times the cap. A path lost only large packets, its sender froze, its rack's leader died, and its receivers lost the store.
**What caused it.** A new leader leaves room for earlier grants until they expire. A frozen daemon closes no connection then, and its receiver waits for a minute.
**What was tried.** A new leader left that room for the whole minute. The fullest second then had 0.60 times the cap, but the other drain ran at 48% of it. A leader cannot know whether any sender is frozen, so every change of leader would cost an eighth or a half of the cap for a minute. That was not kept.
**The fix.** None yet. A receiver could close a silent connection whose grants its own leader has not renewed. That was not built. It would cost nothing, but miss a path on which bytes still trickle.
**The test.** `tests/defects/cap/frozen_senders_bytes_pass_a_new_leaders_cap.py`
