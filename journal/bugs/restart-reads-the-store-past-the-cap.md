# A control host that restarts reads the whole store past its rack's cap
Cause: cap. State: partly fixed.

**Found by.** An independent tester of the fixes to the store and the commands.

**How it showed.** The daemons of a control host in a rack were restarted, with a healthy store of 800 guests. That host took 1.5 to 2.2 times a cap of 9 Mbps in one second.

**What caused it.** Its supervisor read every other member's whole database to compare it with its own, at the start and every 10 minutes. And its control daemon loaded all records from whichever member had last answered, which is mostly the leader.

**The fix.** Each supervisor reads only its own member, and tells the others a checksum (`SummariseDatabase`). A control daemon loads the records from its own host's member, and gives that 3 s to start. The fullest second fell to 0.06 times the cap.

**Its cost.** A control daemon whose member is down starts 3 s later, and one whose member hangs needs 2 s more for each load. Supervisors have one more message.

**What is left.** If its own member is down or behind, or the etcd is the operator's own, a control daemon still loads the records from another host at full speed. That is [the same choice](store-catches-up-past-the-cap.md) as for a member that catches up: the store comes before the cap.

**The test.** `tests/defects/cap/restart_reads_the_store_past_the_cap.py`. For what is left, `daemon_without_its_member_passes_the_cap.py`: the load took 1.6 times a cap of 9 Mbps with 1,600 guests, and 0.8 times with 800.
