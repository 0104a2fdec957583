# A drain gives up without trying the healthy hosts
Cause: stalls. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** No host of the emptiest rack could start a domain. The drain went round four of them, and never tried another rack.
**What caused it.** A host was avoided for 10 s, and only after two failures in a row.
**The fix.** Every fault but a guest's first is held against its destination for the whole drain, which makes that host a last resort. After four in one rack, other racks come first. A first version still asked for two in a row. Its test failed under load, where each new plan chose another host.
**The test.** `tests/integration/control/drain_test.cc::TriesAnotherRackWhenSeveralHostsOfOneHaveFailed`.
