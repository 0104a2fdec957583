# A new leader grants a full second beside bytes that still wait in a socket
Cause: cap. State: partly fixed.

**How it showed.** By reading; it was a limit of `docs/cap.md`. No run of the lab or the simulator has shown it.

**What caused it.** Overdue bytes are charged in advance, but a connection that was stuck went on telling the leader that had failed. A new leader ignored reports about grants that it had not given.

**The fix.** The sender tells its rack's present leader, which charges the bytes, and tells the receiving rack's present leader. It costs nothing. What is left is a sender that cannot reach those leaders: no message can tell them in time, since the bytes cross as soon as any message could. Only a wait until every such connection has closed would cover that, which is 10 s without grants after each change of leader. That was not built.

**The test.** `UplinkTest.OverdueBytesThatAnEarlierLeaderGrantedAreChargedInBothRacks`
