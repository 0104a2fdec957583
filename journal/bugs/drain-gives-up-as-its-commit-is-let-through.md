# A drain gives up in the moment in which its commit is let through
Cause: stalls. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** In the simulator a source hung in the check of its paused instance. The drain gave up after 120.6 s, and the move then committed at once.
**What caused it.** The limit of the check and that of the drain were both 2 minutes from the handover. The first also cut short a check that was only slow.
**The fix.** The coordinator asks the source for its last work, and skips the check only after 90 s with none. The answer is the host's, so other work there prolongs the wait for a hung check, as it prolongs the drain.
**The test.** `tests/sim/stalls.cc::observe_check` for a check that hangs, and `drain_slowly` for one that takes minutes
