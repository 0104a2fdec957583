# A host that has been taken over stalls its own rack's drain
Cause: hostile. State: partly fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5a8d6a8` first describes it.
**How it showed.** A host kept asking its own rack's leader for grants, and released none. Its neighbour's one small guest had not moved after 35 s, and the uplink was idle.
**What caused it.** A leader bounds what [another rack](any-host-stalls-every-racks-drains.md) may hold, but not what a host of its own may. Any host can also make itself the leader.
**The fix.** One host may hold or have asked for 15% of a second's bytes, or 20% for a paused guest (`rack/host_shares.h`). So a host that releases nothing, whether hostile or hung, no longer stops the others.
The first version let one ask stop the leader's own moves for good: an ask for the leader's own rack was passed on to that leader again and again, and used up its share.
`test_nonsense_crashes_no_daemon_and_harms_no_guest` found that. Such an ask is now refused (`UplinkTest.AskForItsOwnRackIsNotPassedOn`).
**The cost.** A host with that much on its way to hosts that hang sends to no other until those connections are closed. Under 8 Mbps the share stays that of 8 Mbps, and so protects less.
**The second fix** closes three more ways of a host that is not the leader.

- It reported bytes as sent without a grant. A leader that doubted such reports would break the cap when they are true. So the leader first stops granting to a host that reports a fifth of the cap.
  An honest host can then report only its held bytes twice more, which makes three fifths. No more is believed. A paused guest's asks do not wait for that.
- It kept the grants for its calls to the ledger. Those now have a share of their own.
- It called all its asks urgent, so that a neighbour got one grant in 400 ms. Once an ask has waited 100 ms, every other host is held to seven eighths of the uplink for 2 s.
  Equal shares for all hosts were not built: they would undo the priorities that let a heavy writer converge, and a paused guest go first.

**The third fix.** The coordinator [deposes a leader](../deposing-a-leader.md) under which a drain stalls, and the ledger bars it.

**What is left.**

- A leader can [report false progress](leader-reports-false-progress.md). Two hostile hosts of one rack can take turns.
  Revoking the host ends each of these.
- A member can still slow its rack: false reports take up to three fifths of the uplink, and false renewals half. Under about 6 Mbps the reports can take all, since the shares are those of 8 Mbps.
- By reading: asks that name racks which do not exist make the leader look each one up, and that is charged to the uplink and to no host.

**The test.** The `UplinkTest`s whose names begin with `Host`, `test_bytes_that_a_host_only_claims_to_have_sent_do_not_stall_its_racks_drain`, and `tests/defects/hostile/host_stalls_its_own_racks_drain.py`.
For the leader, `tests/defects/hostile/host_keeps_making_itself_the_leader.py`, `tests/defects/hostile/leader_hides_its_neighbour_from_a_drain.py` and `LeaderCase.*`.
