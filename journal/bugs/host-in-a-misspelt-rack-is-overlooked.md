# A host for guests in `r1` is not in `r01`, and nothing warns of it
Cause: safe. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** The doctor said nothing of it, and `drain r01` said "Safe to switch off" while that host ran a guest.
**What caused it.** Only the racks of [control hosts](control-host-in-rack01-is-not-in-r01.md) are compared by their likeness.
**The fix.** The doctor names two racks that are so alike. A drain is not refused, since racks such as `1-11` and `11-1` are alike too, and only the certificates say where a host stands.
**The test.** `tests/defects/safe/host_in_a_misspelt_rack_is_overlooked.py`
