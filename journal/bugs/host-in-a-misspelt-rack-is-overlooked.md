# A host for guests in `r1` is not in `r01`, and nothing warns of it
Cause: safe. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** The doctor said nothing of it, and `drain r01` said "Safe to switch off" while that host ran a guest.
**What caused it.** Only the racks of [control hosts](control-host-in-rack01-is-not-in-r01.md) are compared by their likeness.
**The fix.** None yet. The doctor and the drain could name racks that differ only in their spelling.
**The test.** `tests/defects/safe/host_in_a_misspelt_rack_is_overlooked.py`
