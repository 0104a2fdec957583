# A hostile leader stalls its rack's stagings and repairs
Cause: hostile. State: open.

**Found by.** A developer, by reading.
**How it showed.** Under a leader that started no order, `gangway stage` had not ended after 150 s. Under one that hid a host, a lost replica was not rebuilt on it in 60 s.
**What caused it.** A leader is judged only when a drain has stalled. Stagings and repairs have no such clock.
**What was tried.** [Deposing](../deposing-a-leader.md) closes this for drains. Nothing was tried for these two.
**The fix.** One is possible. Each needs a measure of progress that tells a low cap from a stall, and a bar must last while no drain is open. Until then, revoke that host.
**The test.** `tests/defects/hostile/leader_stalls_a_staging.py`, `tests/defects/hostile/leader_stalls_a_repair.py`
