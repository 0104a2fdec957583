# A new leader grants a full second beside bytes that still wait in a socket
Cause: cap. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** By reading; it was a limit of `docs/cap.md`.

**What caused it.** Overdue bytes are charged in advance, but a connection that was stuck went on telling the leader that had failed. A new leader ignored reports about grants that it had not given.

**The fix.** The sender tells its rack's present leader, which charges the bytes, and tells the receiving rack's present leader.
A sender that is cut off can tell nobody. So a leader never has more than half of a second's budget granted and undelivered, and a new leader grants only the other half until such a sender's connections have failed, and for a second more.

**Its cost.** After each change of leader, the rack's uplink runs at half its cap for 3.25 s, with the default `failure_timeout`. Stuck connections stop an uplink when they hold half of a second's budget, where it took all of it.

**What that left.** A connection outlives that time if its peer is still heard, on another lane or by its kernel's acknowledgements. If its sender also cannot reach the new leader all that while, its bytes can pass the cap. The coordinator aborts such a sender's moves within a second, which closes their connections. So the receivers must be cut off from the store too. The lab then counted 1.09 times the cap.

**What was tried.** A sender closed a connection whose granted bytes still waited after it had had no leader for a second. In one run the lab then counted 0.96 times the cap.
It was not kept. By reading, it would also abort moves on a crowded link while a slow leader resigns, which is no failure, and their pages would cross twice. And it misses a sender that still follows the old leader, and a change of the receiving rack's leader.

**The second fix.** [Grants expire](../grant-leases.md) unless both racks' present leaders renew them. Half the cap now lasts 5 s. A daemon that is frozen cannot act on that, which `docs/cap.md` has as a limit.

**The test.** `UplinkTest.OverdueBytesThatAnEarlierLeaderGrantedAreChargedInBothRacks`, `UplinkTest.NewLeaderLeavesRoomForAllThatTheOldOneGrantedToStuckSenders`,
`Connections.KeepStuckBytesOnlyWhileTheirGrantsAreRenewed`, and `test_bytes_that_are_stuck_in_a_socket_do_not_pass_a_new_leaders_cap` in `tests/e2e/test_cap.py`
