# A domain loses its autostart to an old definition or an old list
Cause: down. State: fixed.

**Found by.** The simulator, and an independent review of `67402373`.
**How it showed.** A source returned from a loss of power, left its domain off, and switched its autostart off for good.
**What caused it.** The coordinator stored any host whose cached list had the domain as its other holder.
**The fix.** No sighting is stored, and no autostart is dropped for one. The host waits until all hosts have been asked anew. See [the design](../recovery-without-guesses.md).
**The test.** `tests/defects/sight/old_definition_takes_a_domains_autostart.py`, `tests/defects/sight/cut_off_rack_takes_a_domains_autostart.py`
