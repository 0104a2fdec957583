# A domain that is defined by hand and settled loses its autostart
Cause: down. State: fixed.

**Found by.** An independent test of the new `vm settle`, before its release.
**How it showed.** `vm definition` prints only XML.
**What caused it.** The saved autostart and checkpoints were restored only with the saved definition.
**The fix.** A definition by hand that is shut off gets them too.
**The test.** `tests/defects/settle/advised_definition_loses_its_autostart.py`
