# Two members of the store with the same damage are believed
Cause: store. State: fixed.

**Found by.** A reading of [an earlier fix](damaged-member-leaves-stale-records.md).
**How it showed.** The same bit was flipped on two members, in a cordon without a checksum, as old releases wrote them. After a restart the rack was not cordoned.
**What caused it.** Where no checksum tells, the majority counts. A member that rejoins from a damaged leader copies its damage.
**What was tried.** One damaged member of three looks exactly like this, so to refuse would let any single flipped bit stop the store.
To write old records again with checksums changes their revisions, by which drains and cordons are ordered.
**The fix.** A control daemon that loads or watches such a record stores its checksum under `~/checksums/KEY`, with the revision that it is for. Loads, failed transactions and the supervisors' comparisons read that key only for a record without a checksum.
So the sound member is believed, and the other two rejoin. The key is removed once the record has gone, or has been written again.
**What it does not cover.** Damage that came before that checksum. Damage to a revision, which no writer knows in advance. And the definitions that protocol 5 saved, which no daemon loads or watches.
**The test.** `OldChecksumsTest`, and `tests/defects/store/same_damage_on_two_members_is_believed.py`
