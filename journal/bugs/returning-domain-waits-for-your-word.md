# A domain that is lost as it returns to its first host waits for `vm reboot`
Cause: down. State: gone with its feature.

**Found by.** An independent review of the fixes.
**How it showed.** A domain was drained away and back. As it arrived, the daemon there died, and the host then lost power. It came back with its disk intact, and the domain waited "for your word". `gangway vm reboot` is named as the way out.
**What caused it.** [The rule for a host that has been set up anew](reinstalled-host-boots-an-old-definition.md). This host too has once described the domain, and has no definition of it now.
**What was tried.** Leaving out a domain whose move is not committed, and then a flag that is set when such a domain is marked as stopped. Neither changed the outcome, and why was not traced. The rule is kept, since without it writes are lost.
**The test.** `tests/defects/down/returning_domain_waits_for_your_word.py`
**How it ended.** Gangway no longer restarts domains.
