# An administrator's definition of an arrived domain gets an overlay back
Cause: boot. State: fixed.

**Found by.** An independent review of the later fixes to domains.
**How it showed.** A destination's daemon died at an arrival. An administrator defined the domain there on its base image. The next daemon put the overlay back into that definition.
**What caused it.** [A fix](snapshot-under-way-as-a-domain-is-defined.md) mends the disks of a definition that a dead daemon may have written. It took every definition for such a one.
**The fix.** Only if the host's note shows that a daemon had begun to define that arrival. An edit after that moment, and before the next daemon, can still be undone.
**The test.** `tests/defects/boot/administrators_definition_gets_an_overlay_back.py`
**Later.** `tests/e2e/test_domain_early_definition.py` has replaced `administrators_definition_gets_an_overlay_back.py`.
