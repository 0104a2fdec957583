# Calls to the ledger go without grants
Cause: cap. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** In a rack of 32 hosts and 640 guests: up to 1.54 times a cap of 20 Mbps after a stall of the store, and 1.7 times a cap of 2 Mbps with no fault. Under an idle leader, a prune put 1.8 times a rack's cap of 4 Mbps on its uplink. That script later passed by accident: a prune now first calls the roll, which has the leader confirmed. `vm delete` still showed it, at 3 times the cap.

**What caused it.** Every host asked for all its guests' records every 3 s. A call went without a grant after 5 s, or while the leader counted as stalled, which an idle one mostly did. A move's calls never had one. The reserve was the same for any number of hosts.

**The fix.** Every copy of a call needs a grant, or room in its host's share of 12 kB a second, and the reserve holds all shares. A long reply comes in pieces, and an unchanged one is not sent. An idle leader has itself confirmed when it is asked. A cap that is too low for the reserve is refused.
It costs a full rack 2.3 Mbps more of its cap: at its lowest cap, 4 Mbps, a drain of tiny guests takes several times as long. Without a leader a host reads about 7 records a second, so daemons that all restart together are ready later, and a host's fifth handover within a second waits up to a second.

**The test.** `tests/defects/cap/full_rack_passes_its_lowest_cap.py`, `tests/unit/rack/ledger_pacer_test.cc`, `UplinkTest.IdleLeaderGrantsCallsAndNoReplyLargerThanASecondHolds`
At 4 Mbps pages fill less than half of the cap, and that script's drain does not end. `store_stall_passes_the_cap_in_a_full_rack.py` (20 Mbps) and `thin_cap_is_passed_in_a_full_rack.py`, beside it, have those cases. CI does not run them. In one run of each, the fullest second had 0.80 and 0.27 of the cap. The second failed until [a later fix](drain-at-the-lowest-cap-crawls.md), since its drain was too slow.
