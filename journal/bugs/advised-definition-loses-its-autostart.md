# A stranded domain that is recovered as advised loses its autostart
Cause: down. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** A domain with UEFI variables was defined from `vm definition` and settled, as `vm list` said. It had no autostart afterwards, and nothing said so.
**What caused it.** `settle_definition()` restores the saved autostart and checkpoints only if the award itself defines the domain.
**The fix.** A definition by hand that is shut off gets them too.
**The test.** `tests/defects/settle/advised_definition_loses_its_autostart.py`
