# A return leaves out the guests of an unreadable drain
Cause: answers. State: fixed.

**Found by.** Reading every use of a table.
**How it showed.** Two drains had emptied a rack, and one's record was damaged. `uncordon --return` brought back only the other's guests. An open drain that was unreadable also let its rack be uncordoned.
**What caused it.** Both went through the readable drains alone.
**The fix.** A return is refused if an unreadable drain has moved a guest from that place, or one of the guests that are to return. So is that uncordon.
**The test.** `AReturnIsRefusedWhileOneOfItsDrainsIsUnreadable` and `AnUnreadableOpenDrainKeepsItsCordon` in `tests/integration/control/places_test.cc`
