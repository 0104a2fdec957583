# A supervisor that is killed as its member catches up loses its vote
Cause: store. State: fixed.

**Found by.** An independent review of the tests that fail by chance.
**How it showed.** By reading. With another member down, the store would then wait for that one.
**What caused it.** After each start, the supervisor replaced the witness, and then the stamp that names it. A death between the two left a sound disk without a valid stamp.
**The fix.** A stamp that is still valid is left alone.
**The test.** `Seal.HoldsIfASupervisorDiesAsItsMemberCatchesUp`
