# Storage that a domain has left stops its drain if it hangs
Cause: vault. State: fixed.

**Found by.** An independent review of the fixes for returning daemons.
**How it showed.** A disk was copied off a file server, which was then switched off. Each description of the domain hung, and the drain gave up.
**What caused it.** [The list of idle overlays](idle-overlay-keeps-a-domain-down.md) looked at every file that the domain had stopped writing, again and again.
**The fix.** It looks only at the overlay that a commit leaves, and only once.
**The test.** `tests/defects/vault/storage_that_a_domain_has_left_stops_its_drain.py`
