# Resends of an off-rack replica go uncounted, and the count is called exact
Cause: resends. State: fixed.

**Found by.** The simulator, in one of about 1,000 runs of `--emulated`.
**How it showed.** A drain reported 75 resends and no lost pages, where 105 pages had crossed again. The new holder of a replica had lost power before its mirror had the record of one frame.
**What caused it.** Three hosts should know of each crossing, but the host that sends a replica's pages recorded nothing, and was not asked. Nor did the report warn, since it judged only by the moves into that rack, and there may be none.
Reading the code showed a second gap: a new coordinator did not count at all in a rack that only replicas had entered, if their copies were done.
**The fix.** The new holder acknowledges each pull, and the sender records it as a move's source does. What is never acknowledged is reported as `lost_in_flight`. The count asks every host that has held such an image, and after a failure it is exact only if all of them answer. A new coordinator learns those racks from the images' records. [The options](../resends.md#off-rack-replicas).
**What it costs.** One short message for each pull, and the sender hashes the pulled pages a second time.
**The test.** The simulator's cases `ResendOfAReplica`, `ResendOfAReplicaTakenUpLate` and `ReplicaLostInFlight`.
