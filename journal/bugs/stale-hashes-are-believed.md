# A plan takes a full guest for an empty one
Cause: answers. State: fixed.

**Found by.** An independent reviewer.
**How it showed.** The plan said 2 s for a drain of 55 s, and the shares in its report added up to 170%.
**What caused it.** The guests had filled their memory after it was hashed. The survey and the first round believed those hashes.
**The fix.** Both [check the hashes first](../stale-hashes.md).
**The test.** `tests/integration/agent/survey_test.cc`, and `tests/integration/agent/changing_pages_test.cc::CountsAddUpToTheMemoryAndWhatWasWrittenAgain`.
