# Any host stalls the drains into any rack
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After 500 small calls from a host of a third rack, nothing entered the destination rack for 60 s. A host of a rack that was being drained could do the same.
**What caused it.** A leader had one queue for all who asked, counted a grant until it was released, and believed any report of extra bytes.
**The fix.** A rack that no drain is emptying into this one may hold a quarter of a second's bytes, is believed for 15% of the cap, and gets 35% while another rack wants the uplink (`rack/strangers.h`).
Every rack has a queue of its own (`rack/ask_queue.h`). It may hold only a part of what is free, gets at most three times what another waiting rack gets, and is believed in step with its grants.
So honest sources share a destination at most 3 to 1. A false report can still stop the uplink for a second now and then, since a true one must.
**The test.** `tests/unit/rack/uplink_test.cc::RackThatIsBeingDrainedCannotHoldOrBlockTheUplink` and its neighbour; `budget_test.cc::LeaveARackAShareWhateverAnotherClaimsOrKeeps`
