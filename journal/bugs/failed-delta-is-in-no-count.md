# A delta that cannot be decoded crosses again, and is in no count
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d34c0a9` first describes it.
**How it showed.** By reading, and then in two forced cases: a collision of block checksums, and a destination whose instance ended just before a pull.
**What caused it.** The source sent such a page again without counting it. And the memory of an ended instance reads as zeros, so the delta was made against another page than the vault has.
**The fix.** No delta is asked for once the instance has ended, and a delta that fails is counted in `lacked_bases`. The checksum is keyed with the drain's secret, so a guest cannot make its blocks collide. By chance one changed block in 2^32 still does.
**The test.** `tests/integration/agent/cancelled_move_test.cc::NoDeltaIsAskedForOnceTheInstanceHasEnded`, `changing_pages_test.cc::DeltaWhoseChecksumCollidesIsSentAgainWhole` and `GuestThatLacksTheKeyCannotMakeItsBlocksCollide`
