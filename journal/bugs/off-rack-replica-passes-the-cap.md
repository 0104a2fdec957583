# An off-rack replica is copied at ten times the drain's cap
Cause: cap. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A drain had a replica copied between two other racks, and the copy ran at `default_cap`.

**What caused it.** Only the racks that a move uses were told of the drain's cap.

**The fix.** Every rack that has or gets such a replica is given the cap, and the copy is ordered only when their leaders have it. Those racks keep the cap until the drain ends.

**The test.** `tests/defects/cap/off_rack_replicas_pass_the_cap.py`
