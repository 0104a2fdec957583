# The dry run asks to be repeated for ever
Cause: answers. State: fixed.

**Found by.** An independent review of [the comparison of whole base images](dry-run-misses-a-difference-outside-the-sample.md), which caused it.
**How it showed.** With control hosts that were newer than the others, each dry run of a domain with a base image took 10 s, exited with 3, and said to repeat it.
A copy that could not be read had the same effect, and was read again at each question.
**What caused it.** Every answer but a digest was taken for "still reading", and a failed reading was not remembered.
**The fix.** For a host that does not know the question, the sample decides. A host says when a reading has failed, and the dry run names that host and file. It reads the file again after 30 s at the earliest, or once it has changed.
**Its cost.** After a passing error, the dry run names the file until a later reading has succeeded.
**The test.** `CopyComparisonTest.TheSampleWillDoForAHostThatDoesNotKnowTheQuestion`, `CopyComparisonTest.AHostThatCannotReadItsCopyIsNamed` and `PolledDigests.*`
