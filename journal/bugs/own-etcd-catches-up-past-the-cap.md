# A member of a site's own etcd catches up past the cap
Cause: cap. State: open.

**Found by.** A developer, by reading.
**How it showed.** A member that had missed 30 MB took 3.7 times its rack's cap. Behind a supervisor it took 0.14 times that.
**What caused it.** etcd has no limit of its own, and no process of Gangway's is on the path between such members.
**What was tried.** [Pacing etcd's sockets from outside](paced-member-never-catches-up.md) kept a member from ever catching up. It also needs a process on that machine, which such a site does not give Gangway.
**The fix.** None is possible within Gangway. The site can use Gangway's store, put its members outside the racks, or shape their traffic itself.
**The test.** `tests/defects/cap/own_etcd_catches_up_past_the_cap.py`
