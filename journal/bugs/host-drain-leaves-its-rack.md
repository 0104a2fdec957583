# A host's guests cross the core although their own rack has room
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** The dry run kept both guests in their rack. In 4 of 12 drains one went to another rack.
**What caused it.** It looked like a race between the hosts' answers, since guests that cannot move made it likelier. The log showed that dry runs strayed too. The search counted a move inside a rack as crossing the uplink like any other, so the racks tied, and any change in the samples or the list of movers decided.
**The fix.** A guest prefers its own rack, as a roll's guests prefer the racks that are done, unless that rack's hosts are slow. Afterwards 0 of 12 strayed.
**The test.** `GuestsStayInTheirRackWhileItHasRoom` in `tests/unit/placement/placement_test.cc`. Residents that share the guests' pages force the old choice.
