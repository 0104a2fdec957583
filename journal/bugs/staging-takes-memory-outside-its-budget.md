# A staging takes memory outside its budget
Cause: stalls. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** Passes went on although a neighbour had no memory left for stagings.
**What caused it.** Only the host that stored a page counted it, but its neighbours index and record it too. And a guest's list of pages was made before any check.
**The fix.** Each host counts what it holds for stagings, whoever stores the pages. A pass asks its source and all hosts of its destination's rack, and a guest is refused if its list does not fit.
**The test.** `Staging.StopsForANeighbourThatHasNoMemoryToIndexMore`, `Staging.StopsAtASourceThatHasNoMemoryToRecordMore` and `Staging.RefusesAGuestWhoseListOfPagesAloneDoesNotFit`
