# A control daemon that loads the records from a damaged member keeps wrong ones
Cause: store. State: fixed.

**Found by.** An independent review of the last fixes to the control hosts.
**How it showed.** One bit flipped in a key on a follower's disk, and that host's daemons were restarted. As coordinator its control daemon later called a rack safe in which a guest ran.
**What caused it.** A key that is flipped out of the range is not returned, so no checksum fails. The supervisor replaces the member within seconds, but the daemon never loads again. [A fix for the cap](restart-reads-the-store-past-the-cap.md) had made each daemon load from its own member.
**The fix.** Each page of a load comes from two members that agree on it (`etcd/witnesses.h`). If one fails, is slow or differs, the next is asked. If only two answer and they differ, the one whose records pass their checksums counts.
If both pass, the daemon does not load, and says so. A store with one voter is taken at its word. A count of the keys would not have done: a flipped key can bring back an older version of its record.
**Its cost.** A load reads the records twice. One of the two is the host's own member, so one copy crosses an uplink, as it mostly did before; two cross while that member is down. A member that hangs delays a load by 2 s.
With one of three members down and another damaged, a control daemon that starts waits for the third.
**What it does not cover.** Two members can have the same damage, as after one has rejoined from a damaged leader. If a checksum shows it, the sound third member is believed and keeps its database; the test has that case for a load.
If none shows it, as in a revision or in an earlier release's record, the two win. Nothing was tried for that: no member has evidence of who is right. And a watch takes one member's word for changes that it has missed, which are seconds old.
**The test.** `Etcd.ALoadDoesNotTakeTheWordOfAMemberWithAFlippedKey` forces it. `tests/defects/store/damaged_member_leaves_stale_records.py` is the case as it was found.
