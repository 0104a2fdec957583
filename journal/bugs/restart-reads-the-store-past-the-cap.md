# A control host that restarts reads the whole store past its rack's cap
Cause: cap. State: fixed.

**Found by.** An independent review of the fixes to the store and the commands.

**How it showed.** The daemons of a control host in a rack were restarted, with a healthy store of 800 guests. That host took 1.5 to 2.2 times a cap of 9 Mbps in one second.

**What caused it.** Its supervisor read every other member's whole database to compare it with its own, at the start and every 10 minutes. And its control daemon loaded all records from whichever member had last answered, which is mostly the leader.

**The fix.** Each supervisor reads only its own member, and tells the others a checksum (`SummariseDatabase`).

**Its cost.** Supervisors have one more message.

**What that left.** A control daemon loads the records from any member at full speed. Loading from its own member brought the fullest second down to 0.06 times the cap, but was undone, since it [could leave the daemon with wrong records](damaged-member-leaves-stale-records.md).
The load takes up to 0.65 times the database's size, so it fits in [the room that the rack now keeps](../lowest-cap.md) for a member that catches up.

**The test.** `test_a_control_host_catches_up_within_its_racks_reserve` in `tests/e2e/test_cap.py`
