# An edit of a domain that has only just arrived is replaced
Cause: arrival. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** In the simulator, a destination's daemon died just after the handover, and an administrator edited the domain there. The next daemon replaced that definition with the source's older one. It kept a copy, with an event.
**What caused it.** An arriving domain is transient until its daemon defines it, and any definition that was there counted as an earlier one.
**The fix.** The destination notes that it had no definition as the move began. One that it finds later stays, gets the autostart and the checkpoints, and a `kept` event.
A host that did have a definition cannot tell which of the two was edited, and replaces it as before. It costs one call of libvirt as a move begins.
**The test.** `tests/e2e/test_held_copies.py::test_an_edit_of_a_domain_whose_definition_has_yet_to_follow_it_stands`
