# The simulator fills an uplink only by chance
Cause: chance. State: fixed.

**Found by.** A developer, after a change to the budget.

**How it showed.** None of 1,000 seeds failed, but the run did: "no seed took this path: an uplink was over 80% full".

**What caused it.** The crowded seeds have caps of 2 to 5 Mbps. At most 79.5% of such a cap can be granted, and 5 of 150 seeds reached 78%. The rest had to come from control messages in the same second.

**The fix.** `--full-uplinks` runs the same workload and faults under caps of 7 to 10 Mbps, and must take that path in 30 seeds. 20 of its first 60 do. The ordinary seeds are unchanged, but need not take it.

**The test.** `Simulator.FullUplinks`
