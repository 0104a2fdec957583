# A host that has been taken over stalls its own rack's drain
Cause: hostile. State: open.

**How it showed.** A host kept asking its own rack's leader for grants, and released none. Its neighbour's one small guest had not moved after 35 s, and the uplink was idle.
**What caused it.** A leader bounds what [another rack](any-host-stalls-every-racks-drains.md) may hold, but not what a host of its own may. Any host can also make itself the leader.
**What was tried.** Nothing yet. A bound for each host would not stop a hostile leader. Revoke the host's certificate.
The floods of reads and of frames in [security.md](../../docs/security.md#a-host-that-has-been-taken-over) are open too, and have no test.
**The test.** `tests/defects/hostile/host_stalls_its_own_racks_drain.py`
