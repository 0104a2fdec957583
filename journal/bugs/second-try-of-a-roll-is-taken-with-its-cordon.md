# A colleague who takes over a roll's second try lifts the first administrator's cordon
Cause: safe. State: fixed.

**Found by.** The simulator's administrators.
**How it showed.** Ann's command failed, and she repeated her roll, or started another. Bob took that over while it was draining, and its end let guests into the rack that Ann had been told was safe.
**What caused it.** A takeover left the cordon to the former owner only if the rack's present step was past its drain. A second try begins at the drain again.
**The fix.** The roll's [hold](../holds.md) stores that its owner was told "safe", and keeps that through a second try. A takeover then leaves them a hold of their own.
**The test.** `SecondTryTest.AColleagueWhoTakesItOverLeavesTheCordonOfTheFirst`
