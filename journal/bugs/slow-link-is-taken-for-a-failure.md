# A slow link is taken for a failure, and pages are sent again
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `08b308c` first describes it.
**How it showed.** Eight moves that shared a source's link of 20 Mbps were aborted 12 to 18 times, and lost thousands of pages in flight.
**What caused it.** The source's pings waited behind a long reply, so it heard nothing for 2 s. And a stream that waited for TCP's timer looked dead to the destination.
**The fix.** A connection gives signs of life while a long message arrives. A destination waits 30 times as long for a source whose kernel still acknowledges its pings, and the source waits while TCP retransmits. A source whose daemon is frozen looks the same. The coordinator aborts its moves, and their streams then end after 10 s; those of a cancelled move only after 60 s.
**The test.** `tests/unit/net/connection_test.cc::GiveSignsOfLifeWhileALongMessageArrives` and `WaitLongerForACongestedPeerWhoseKernelAnswers`; `gangway-sim --steering`
