# A copy that a full disk refuses counts as a drain's progress
Cause: stalls. State: fixed.

**Found by.** The simulator, in seed 7101094 of `--stalls`.
**How it showed.** Both disks of the only rack were full. The drain gave up 6 s after its limit.
**What caused it.** A repair had fetched an image's frames, which counted as work although the disk then took none.
**The fix.** A repair that ends for lack of space takes its work back.
**The test.** `Simulator.RefusedCopy`, a scripted case.
