# The cap that a dry run names misses the deadline of a fast writer
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** With a fifth more than the named cap, a deadline of 30 s became 49 s.
**What caused it.** A plan allowed for rewriting at most a fifth of a guest. A writer that outruns the cap sends all its hot pages three or four more times. Also, the named cap was scaled from a plan for another cap, at which the writer converged.
**The fix.** Each host estimates how much memory a guest keeps changing, counting a page by the share of its blocks that change, as deltas do. The plan adds the rounds of pre-copy, with the throttle after two stalled ones. A lower cap is named only once a plan for that cap meets the deadline. In one run of that case the plan said 259 MB and 22.8 s, and the drain took 278 MB and 25.1 s. The model is not checked against other kinds of writer.
**The test.** `TheEstimateHasTheRoundsOfAFastWriter` in `tests/unit/placement/placement_test.cc`.
