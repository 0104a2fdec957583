# Two members of the store with the same damage are believed
Cause: store. State: open.

**Found by.** A reading of [an earlier fix](damaged-member-leaves-stale-records.md).
**How it showed.** The same bit was flipped on two members, in a cordon without a checksum, as old releases wrote them. After a restart the rack was not cordoned.
**What caused it.** Where no checksum tells, the majority counts. A member that rejoins from a damaged leader copies its damage.
**What was tried.** No fix was built. One damaged member of three looks exactly like this, so to refuse would let any single flipped bit stop the store.
To write old records again with checksums would narrow the case, but it changes their revisions, by which drains and cordons are ordered. Damage to a revision would remain.
**The test.** `tests/defects/store/same_damage_on_two_members_is_believed.py`
