# A host that has been set up anew boots an old definition
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the core.
**How it showed.** A domain got another file while its host's daemon was down. The host lost power, and the domain rightly waited for it. It came back with an empty system disk, and booted the store's definition, on the file that the domain had left.
**What caused it.** A domain's own host was always allowed to start it, even if it knew no more than the others.
**The fix.** If the store's definition may be outdated, and that host has neither a definition nor a note of the domain, the domain waits for `gangway vm reboot`.
**What is left.** A domain that has come by a move, and that its host has not described since. The first version covered it, but four of the simulator's seeds showed a domain waiting for ever: its destination had died before it could define it.
A flag for a domain that was lost as it arrived did not mend those seeds. The record does not say whether a destination has ever had the definition.
**Its cost.** That command, for each domain of a host that ran on without reporting and then lost its system disk.
**The test.** `tests/defects/boot/reinstalled_host_boots_an_old_definition.py`; for what is left, `reinstalled_host_boots_an_arrivals_old_definition.py` beside it
**How it ended.** Gangway no longer restarts domains.
