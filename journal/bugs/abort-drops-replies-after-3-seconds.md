# An aborted move drops its replies after 3 s
Cause: resends. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `08b308c` first describes it.
**How it showed.** Under a low cap, a pause left hundreds of pages `lost_in_flight`, and they crossed again.
**What caused it.** The source went on answering pulls for 3 s, and then closed the connection with replies half sent.
**The fix.** Every move ends as a redirect does: new pulls are refused, and replies are waited for while they advance. So traffic goes on after a pause until they have arrived, under the cap. If a destination hangs, the guest runs on, but its next attempt waits for 20 s and not 3.
**The test.** `tests/integration/agent/cancelled_move_test.cc::RepliesAreWaitedForHoweverLowTheCap`
