# A guest's huge pages stay split after one refusal of the kernel
Cause: paused. State: fixed.

**Found by.** Comparing each test's time in two runs of CI. `Tracking.LeavesNothingBehindAndGivesHugePagesBack` took 17 s in one, and no time in the other.
**How it showed.** In 5 of 185 runs the pages were joined only after 20 to 33 s, most likely by `khugepaged`. The test waits for 90 s, and a large guest would be slower for much longer.
**What caused it.** `MADV_COLLAPSE` fails with `EAGAIN` while anything else holds one of the pages, and its result was ignored.
**The fix.** It is tried up to five times, 5 ms apart. In 1,170 runs there were 57 such refusals, and the second try always succeeded.
**The test.** The same one, which fails without the fix only by chance. No test forces that refusal.
