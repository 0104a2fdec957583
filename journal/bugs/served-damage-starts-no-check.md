# A host serves a damaged frame, and does not notice
Cause: vault. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `6297232` first describes it.
**How it showed.** By reading, and then in the test: only the host that fetched the frame saw the damage. The holder's replica counted as whole until its next scrubbing pass, up to 8 hours later.
**What caused it.** A holder did not check what it served.
**The fix.** It does, if its replica counts as whole, and then checks all its images, at most every 10 minutes. That costs one more decryption of each frame that a repair fetches.
**The test.** `tests/unit/replication/hostile_holder_test.cc::ThatServesADamagedFrameNoticesItButIsNotKeptChecking`
