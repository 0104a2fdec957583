# A guest is listed as paused while its host's threads hang
Cause: answers. State: fixed.

**Found by.** The simulator, in seed 8003516 of `--stalls`.
**How it showed.** A source's threads hung just before a pause. Its guest ran on, and was listed as `paused`.
**What caused it.** The pause was noted before the thread that makes it had begun.
**The fix.** That thread notes it.
**The test.** `Simulator.HangBeforeAPause`, a scripted case.
