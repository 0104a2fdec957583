# A host that was cordoned after the drain of its rack gets no guest back
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** After `drain r01`, `cordon r01-h02` and `uncordon r01 --return`, the command `uncordon r01-h02 --return` said that no drain was kept. It worked in 0.2.0.
**What caused it.** `cordon_began()` takes the host's own cordon, although its rack's had covered it since before the drain.
**The fix.** A host's cordon that began under its rack's continues that one.
**The test.** `tests/defects/routes/return_to_a_repaired_host_is_refused.py`
