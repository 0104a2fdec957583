# A member of the store that is slowed under the cap never catches up
Cause: store. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.

**How it showed.** A control host in a rack with a cap of 9 Mbps rebooted, or was cut off. Minutes later its member still had no vote, though it had been sent tens of megabytes for a store of 1.5 to 3 MB. So the store had no member to spare.

**What caused it.** The fix for [a member that catches up past the cap](store-catches-up-past-the-cap.md), which paced etcd's sockets. Its tests never checked that the member did catch up. It was in no release.
The mechanism is likely, but not proven: until a follower answers, etcd's leader sends the same append, of up to 1 MB, at each heartbeat (50 ms). One took 3.7 s at that pace, so the stream filled with copies, met etcd's write deadline of 5 s, and began again.

**The fix.** The pacing is undone: the store's redundancy comes before the cap. etcd 3.4 has no setting for the size of an append or for that deadline. To pace only for a while would put off both the burst and the member's return.

**Its cost.** The older bug was open again, until [a limit for each second](../lowest-cap.md#enforcing-the-room) closed it. A member that had missed 4 MB voted after 1 to 3 s.

**The test.** `tests/defects/cap/member_under_a_low_cap_catches_up.py`, after a partition and after a reboot.
