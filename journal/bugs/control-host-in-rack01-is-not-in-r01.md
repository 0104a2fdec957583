# A control host in `rack01` is not counted in `r01`
Cause: safe. State: fixed.

**Found by.** An independent review of drains and rolls, from the code.
**How it showed.** A rack with two of the store's three members could be drained.
**What caused it.** Only case, punctuation and zeros were ignored in the name of a rack without hosts.
**The fix.** A shortened first word is ignored too. [Other misspellings remain](../evidence-that-maintenance-is-over.md#what-remains).
**The test.** `StoreQuorumTest.ARackIsRecognisedInAnotherSpelling`
