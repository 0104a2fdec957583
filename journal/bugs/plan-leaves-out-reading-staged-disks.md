# The plan of a staged drain leaves out the reading of local disks
Cause: answers. State: fixed.

**Found by.** A benchmark of `local-disks`.
**How it showed.** The plan said 3.1 s for drains of 18 and 21 s.
**What caused it.** It counted only what crosses the core. A source reads each disk twice, staged or not.
**The fix.** A plan lasts at least as long as those reads at 600 MB/s. That is a guess, so a much faster or slower disk still makes it wrong.
**The test.** `tests/unit/placement/placement_test.cc`
