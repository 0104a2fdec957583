# `host forget` lifts the host's cordon
Cause: safe. State: fixed.

**Found by.** An independent review of the operator's tools, by reading.
**How it showed.** A cordoned host that was forgotten, and then registered again, could be given guests.
**What caused it.** Its place's record was removed with it.
**The fix.** A cordon stays.
**Its cost.** A new machine of that name is cordoned until you uncordon it.
**The test.** `tests/integration/control/answers_test.cc`, `AForgottenHostKeepsItsCordon`
