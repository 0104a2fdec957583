# The end of a leader's daemon goes unnoticed in a rack that is cut off
Cause: boot. State: fixed.

**Found by.** An independent review.
**How it showed.** By an independent review. A leader's daemon ended while no coordinator heard it. If its host then lost power, its domains were booted elsewhere from definitions that may have been out of date.
**What caused it.** Only the coordinator noted that a leader had ended its connection. The rack's other hosts saw it too, and forgot it.
**The fix.** They remember it, and the next leader reports it. A leader also inherits at most 512 such names, since a hostile one could leave a list so full that all later views were refused.
**The test.** `tests/unit/rack/member_test.cc::ReportsALeaderThatHasHungUp` and `::OutlivesALeaderThatHasFilledTheListOfUnconfirmedHosts`
