# A large reply of OpenStack's makes each coordinator lose its lease
Cause: stalls. State: fixed.

**Found by.** The first measurement of the cap on a real cloud.
**How it showed.** One aggregate had 36,000 entries of metadata. The control hosts took turns as coordinator for four minutes, and commands got no answer.
**What caused it.** Replies were parsed on the loop, in quadratic time: the ordered JSON type compares each key with all earlier ones. Placement's reply has a key for each host, too.
**The fix.** A reply is parsed into a sorted map, on another thread.
**The test.** `NovaClient.ReadsAnObjectWithAMillionKeys`, and `tests/defects/nova/replies_pass_the_cap.py`
