# The simulator misses a throttle that outlasts its move
Cause: chance. State: fixed.

**Found by.** A developer, while planting a bug for the simulator's rule that no guest stays throttled.
**How it showed.** A source that went on renewing the throttle after its move had failed passed 200 seeds of the usual workload.
**What caused it.** The rule was right, but had no occasion. About one seed in sixty throttles a guest, and its drain then moves it within the 15 s that the rule allows.
**The fix.** The workload `--throttles` cancels the drain of a throttled guest, and watches that guest for 25 s. The planted bug fails 5 of its first 20 seeds. Without the bug, 200 pass.
It adds about 5 s to the long tests. The simulator's domains write nothing, so it throttles only emulated guests.
**The test.** `tests/planted/keep-the-throttle.patch`
