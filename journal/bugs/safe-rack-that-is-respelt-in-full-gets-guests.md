# A safe rack gets guests if all its hosts are respelt
Cause: safe. State: fixed.

**Found by.** An independent review under faults.
**How it showed.** All hosts of the drained `r01` came back with `--rack r1`. A drain of `r02` filled them, and exited with 0.
**What caused it.** A drain compared spellings only with the cordoned racks that still had a host.
**The fix.** A cordon holds for [every spelling of its rack](../rack-identity.md), in the coordinator and in the handover.
**The test.** `ASafeRackThatIsRespeltInFullGetsGuestsOnlyOnceItIsUncordoned` in `tests/integration/control/places_test.cc`, and `AHandoverHeedsTheCordonOfAnotherSpellingOfItsRack`
