# Two racks with control hosts are both called safe, once the hosts of the first are forgotten
Cause: safe. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** r01 was drained and called safe, and its host was forgotten. `drain r02` then succeeded too. With both off, the store had no majority.
**What caused it.** `StoreQuorum::leaving()` looks only at racks that have hosts for guests, although the cordon of r01 stays.
**The fix.** A cordoned rack without hosts counts as drained too, and can be uncordoned.
**The test.** `tests/defects/safe/rack_of_forgotten_hosts_hides_its_control_host.py`
