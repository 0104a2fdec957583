# A delta that cannot be decoded crosses again, and is in no count
Cause: resends. State: partly fixed.

**How it showed.** By reading, and then in two forced cases: a collision of block checksums, and a destination whose instance ended just before a pull.
**What caused it.** The source sent such a page again without counting it. And the memory of an ended instance reads as zeros, so the delta was made against another page than the vault has.
**The fix.** No delta is asked for once the instance has ended, and a delta that fails is counted in `lacked_bases`. The checksum still has no key, so a guest that makes its own blocks collide has each such page cross twice.
**The test.** `tests/integration/agent/cancelled_move_test.cc::NoDeltaIsAskedForOnceTheInstanceHasEnded`, `changing_pages_test.cc::DeltaWhoseChecksumCollidesIsSentAgainWhole`
