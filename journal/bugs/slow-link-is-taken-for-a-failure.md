# A slow link is taken for a failure, and pages are sent again
Cause: resends. State: fixed.

**How it showed.** Eight moves that shared a source's link of 20 Mbps were aborted 12 to 18 times, and lost thousands of pages in flight.
**What caused it.** The source's pings waited behind a long reply, so it heard nothing for 2 s. And a stream that waited for TCP's timer looked dead to the destination.
**The fix.** A connection gives signs of life while a long message arrives. A destination waits five times as long for a source whose kernel still acknowledges its pings. So it notices a source whose daemon is frozen after 10 s, and not 2, unless the coordinator tells it. A stream that stands still for longer than that is still a failure.
**The test.** `tests/unit/net/connection_test.cc::GiveSignsOfLifeWhileALongMessageArrives` and `WaitLongerForACongestedPeerWhoseKernelAnswers`
