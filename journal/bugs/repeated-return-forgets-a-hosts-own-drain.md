# A repeated return says that every guest is back, and omits one
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A host and then its rack were drained. The first return failed for that host's guest. Its repeat exited with 0, and left the guest in another rack. It worked in 0.2.0.
**What caused it.** Once a host's cordon is lifted, `cordon_began()` takes its rack's if that began later, although the two overlapped.
**The fix.** A host's cordon and its rack's count as one if they overlap, whichever began first.
**The test.** `tests/defects/routes/repeated_return_forgets_a_hosts_own_drain.py`
