# One flipped bit in the note of the voters keeps the store down after a blackout
Cause: store. State: fixed.

**Found by.** An independent review of the store and its certificates.
**How it showed.** Three sound logs never started, and the only complaint was protobuf's about UTF-8.
**What caused it.** That file had no check, and its lines went into a message's text field.
**The fix.** The file has the list twice, and a damaged one counts as never written. An earlier release's is still read, and can itself read the new one.
**The test.** `NotedVoters.AreForgottenIfAnyBitFlips`
