# Calls to the ledger go without grants
Cause: cap. State: open.

**How it showed.** In a rack of 32 hosts and 640 guests: up to 1.54 times a cap of 20 Mbps after a stall of the store, and 1.7 times a cap of 2 Mbps with no fault. Under an idle leader, a prune put 1.8 times a rack's cap of 4 Mbps on its uplink.

**What caused it.** Every host asks for all its guests' records every 3 s. A call goes without a grant after 5 s, or while the leader counts as stalled, which an idle one mostly does.

**What was tried.** Nothing yet.

**The test.** `tests/defects/cap/store_stall_passes_the_cap_in_a_full_rack.py`, `thin_cap_is_passed_in_a_full_rack.py` and `idle_leader_lets_calls_pass_the_cap.py`
