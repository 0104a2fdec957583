# A destination that reboots in a move does not heed `autostart --once`
Cause: down. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** A destination rebooted between the handover and the commit. A domain with a lasting autostart was started there, but one with `autostart --once` stayed down.
**What caused it.** `Settler::gather_facts()` counts that mark only at a source.
**The test.** `tests/defects/boot/destinations_reboot_ignores_autostart_once.py`
