# A hostile leader stalls its rack's stagings and repairs
Cause: hostile. State: fixed.

**Found by.** A developer, by reading.
**How it showed.** Under a leader that started no order, `gangway stage` had not ended after 150 s. Under one that hid a host, a lost replica was not rebuilt on it in 60 s.
**What caused it.** A leader was judged only when a drain had stalled. Stagings and repairs had no such clock.
**The fix.** Both now report to [the judge of leaders](../deposing-a-leader.md), and a bar lasts until they have ended. A staging has a drain's clock, and gives up as a drain does. An image that has lacked a replica for 12 s has the coordinator dial its rack's missing hosts, and one that answers convicts the leader.
A repair never gives up, so it deposes nobody while its rack has a bar.
**The cost.** A staging that stalls for another cause costs each of its racks up to two elections. A pass shows no work while it first reads its guest, so a started one is excused 1 s for each 20 MB. While an image lacks a replica, each missing host of its rack is dialled every 12 s.
**The test.** `tests/defects/hostile/leader_stalls_a_staging.py`, `tests/defects/hostile/leader_stalls_a_repair.py`
