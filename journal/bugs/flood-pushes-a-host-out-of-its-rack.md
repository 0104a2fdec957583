# A hostile host's flood pushes a neighbour out of its rack
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `ffa7942` first describes it.
**How it showed.** `test_a_hostile_host_cannot_exhaust_a_daemons_memory` failed under load: its victim left the rack, and a move to it was aborted.

**What caused it.** A daemon that is over `daemon_memory` [now leaves its rack](host-short-of-memory-closes-its-rack.md). The flood's waiting calls kept it over for the three seconds that this takes.

**The fix.** Memory that peers' messages hold does not count for that. Nor does a daemon leave within 30 s of disconnecting a host that held an eighth of its limit.

**The test.** `tests/e2e/test_hostile_peers.py::test_a_hostile_host_cannot_exhaust_a_daemons_memory`, which now keeps the flood up for 5 s more
