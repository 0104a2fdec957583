# A finished move says that a healthy host has not answered, while its guest moves again
Cause: answers. State: fixed.

**Found by.** [An independent review of the record of `afc02fca`](../record-before-the-last-fixes.md).
**How it showed.** The report of a finished `vm move` said that a host "has not said whether it runs it". That host was healthy, and another drain was moving the guest to it.
**What caused it.** `look_at_guests()` asked hosts in two rounds. If the guest moved in the second, its new host had never been asked, and so counted as silent. By reading, it could also count as stopped, if the coordinator had not yet heard of the new host.
**The fix.** Another round follows whenever the answer needs a host that has not been asked, up to four rounds in all. A silent host has been asked, and causes no round.
**The test.** `SightingsTest.ALookAsksTheHostAtWhichAGuestHasJustArrived`, `SightingsTest.ALookFindsAGuestThatLeavesBeforeItsHostsSecondAnswer`
