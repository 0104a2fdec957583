# A host that has been taken over stalls its own rack's drain
Cause: hostile. State: partly fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5a8d6a8` first describes it.
**How it showed.** A host kept asking its own rack's leader for grants, and released none. Its neighbour's one small guest had not moved after 35 s, and the uplink was idle.
**What caused it.** A leader bounds what [another rack](any-host-stalls-every-racks-drains.md) may hold, but not what a host of its own may. Any host can also make itself the leader.
**The fix.** One host may hold or have asked for 15% of a second's bytes, or 20% for a paused guest (`rack/host_shares.h`). So a host that releases nothing, whether hostile or hung, no longer stops the others.
The first version let one ask stop the leader's own moves for good: an ask for the leader's own rack was passed on to that leader again and again, and used up its share.
`test_nonsense_crashes_no_daemon_and_harms_no_guest` found that. Such an ask is now refused (`UplinkTest.AskForItsOwnRackIsNotPassedOn`).
**The cost.** A host with that much on its way to hosts that hang sends to no other until those connections are closed. Under 8 Mbps the share stays that of 8 Mbps, and so protects less.
**What is left.** A hostile host has other ways. It can report bytes as sent without a grant, hold the grants for its calls to the ledger, call all its asks urgent, or make itself the leader.
A leader that doubted its hosts' reports would break the cap when they are true, and no rule in the leader binds a hostile leader. That needs a meter and a judge outside the rack, which was not built. Revoke the host's certificate.
**The test.** `UplinkTest.HostOfTheRackHoldsOnlyItsShareOnAllItsConnections`, and `tests/defects/hostile/host_stalls_its_own_racks_drain.py`. For what is left, `tests/defects/hostile/host_lies_to_its_own_racks_leader.py`.
