# A scrubber repairs what a test has damaged
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** With sanitizers on a busy machine, a mirror was expected to read its own copy of damaged pages, and got them from their holder.
**What caused it.** The holder's scrubber runs every 3 seconds, and had rightly repaired the damage before the move asked for those pages.
**The fix.** That test's hosts do not scrub. It expects what it did before, and the daemon behaves as before.
**The test.** `tests/integration/agent/faults_test.cc::MirrorReadsItsOwnCopyWhenTheHolderHasNone`
