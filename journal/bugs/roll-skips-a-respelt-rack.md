# A roll skips a respelt rack, and succeeds
Cause: answers. State: fixed.

**Found by.** Reading, in a search for other ways into a safe rack.
**How it showed.** A rack whose hosts had all been respelt was left out as forgotten. The roll ended as done, without its command or its check.
**What caused it.** The roll looked for hosts under one spelling.
**The fix.** It stops, and gives the new name.
**The test.** `ARollDoesNotTakeARespeltRackForForgotten` in `tests/integration/control/places_test.cc`
