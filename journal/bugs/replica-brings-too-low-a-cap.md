# An off-rack replica brings a rack a cap that is too low for it
Cause: stalls. State: fixed.

**Found by.** An independent review of the fixes to the cap and the hosts' shares.
**How it showed.** A host was drained at 2 Mbps into a named rack, and its replica went to a third rack, which had a control host. Every drain of the cluster fell to one move a second, and the replica starved until its drain gave up.
**What caused it.** [Every rack that has or gets such a replica](off-rack-replica-passes-the-cap.md) was given the drain's cap. But that cap had been checked only for the drained racks and the named ones.
**The fix.** A rack for which the cap is too low is not given it, if the other end of the copy can keep it. So the copy still goes under that cap (`image_replicas_cap.cc`).
`gangway drains set-cap` refuses to lower the cap below what such a rack can keep, once it has that cap.
**The cost.** That rack stays under the cap that it had, and is not among the drain's uplinks.
If neither end can keep the cap, both get it as before, since a slow copy is better than one that passes the cap. Raising the drain's cap ends that.
**The test.** `tests/defects/stalls/replica_brings_too_low_a_cap.py`, `lowered_cap_is_too_low_for_a_replicas_rack.py`, `AnswersTest.ACapIsNotLoweredBelowWhatAReplicasRackCanKeep`
