# A rebuild that gets nowhere is never given to another host
Cause: vault. State: partly fixed.

**How it showed.** Once, at a load average of 130. A holder was lost, and 50 s later two images still had one replica. That disk was then wiped, and both guests were lost.
**What caused it.** A host that was to make a replica counted as good for as long as it was live and had room.
**The fix.** If a copy inside the rack is overdue, the coordinator asks one more host, up to twice. That may copy an image three times. Rebuilds still
have no priority over a drain's writes, and a host rebuilds one image at a time. That overload has not been reproduced.
**The test.** `tests/integration/control/recovery_test.cc::ACopyThatNeverEndsIsAskedOfAnotherHost`
