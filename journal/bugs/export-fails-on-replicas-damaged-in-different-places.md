# An export fails on two replicas that are damaged in different places
Cause: vault. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4e0a6b` first describes it.
**How it showed.** By reading. `vm export-image` failed though each piece was whole somewhere.
**What caused it.** It never returned to an earlier holder. Damage that it met started no repair, and it did not sync its file.
**The fix.** Each piece is asked of every holder. A holder that meets damage checks its vault. The file is synced before it gets its name.
**The test.** `tests/unit/api/image_test.cc::ReturnsToAHolderThatLackedAnEarlierPiece`, for the first of those only
