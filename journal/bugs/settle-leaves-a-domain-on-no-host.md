# A refused or interrupted `vm settle` leaves a domain on no host
Cause: deleting. State: fixed.

**Found by.** Two independent reviews of `67402373`.
**How it showed.** The lost source returned and undefined the domain, which the new keeper had never got. A repeated command could also succeed without the autostart.
**What caused it.** The command was a script of several steps. It wrote the verdict first, and kept its place in the event log.
**The fix.** It checks everything, and then writes one transaction, which the keeper carries out behind a move file. The loser waits for the keeper's report. See [the design](../recovery-without-guesses.md).
**The test.** `tests/defects/settle/refused_settle_gives_the_domain_away.py`, `tests/defects/settle/interrupted_settle_leaves_a_domain_on_no_host.py`, `tests/defects/settle/repeated_settle_drops_autostart.py`
