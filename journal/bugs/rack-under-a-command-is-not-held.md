# A rack whose command still runs gets guests, or counts for the store
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** After `rolls cancel`, a second roll filled the rack, and the first command switched a guest off. Two rolls took two members of three.
**What caused it.** Only open rolls held a rack, and the count of members did not look at rolls.
**The fix.** `racks_going_down()` is the one answer for uncordons, new rolls and the store. It outlasts a cancellation and a timeout.
**The test.** `tests/defects/safe/new_roll_fills_a_rack_whose_command_still_runs.py`, `tests/defects/safe/two_rolls_take_the_stores_majority.py`, `tests/integration/control/store_quorum_test.cc`
