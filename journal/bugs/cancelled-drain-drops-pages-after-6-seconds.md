# A cancelled drain drops the pages that are on their way after 6 s
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `bdc3d83` first describes it.
**How it showed.** Under a low cap or on a slow link, a cancelled drain left `lost_in_flight` above 0, or ended before its moves had said what they had sent.
**What caused it.** The drain waited a fixed 6 s for its aborted moves. When it closed, their destinations stopped taking pages.
**The fix.** It stays open for as long as the source of a cancelled move says that it waits for its pages, and for 11 minutes at most. So a cancellation can take that much longer to finish. The guests run meanwhile.
**The test.** `tests/integration/control/drain_test.cc::ACancelledDrainStaysOpenWhileItsPagesAreOnTheirWay`; `gangway-sim --steering`
