# A control daemon that loads the records from a damaged member keeps wrong ones
Cause: store. State: partly fixed.

**Found by.** An independent tester of the last fixes to the control hosts.
**How it showed.** One bit flipped in a key on a follower's disk, and that host's daemons were restarted. As coordinator its control daemon later called a rack safe in which a guest ran.
**What caused it.** A key that is flipped out of the range is not returned, so no checksum fails. The supervisor replaces the member within seconds, but the daemon never loads again. [A fix for the cap](restart-reads-the-store-past-the-cap.md) had made each daemon load from its own member.
**The fix.** That part of the fix was undone, and the script then passed. The load now goes to the member that answers first, which is mostly the leader, and still takes that one's word. Left to try: have a second member confirm the load, or load again whenever a member has been replaced.
**The test.** `tests/defects/store/damaged_member_leaves_stale_records.py`. It does not yet force the load to the damaged member, so it mostly passes
