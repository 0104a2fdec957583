# A host joins the leader again that it has just deposed
Cause: stalls. State: fixed.

**Found by.** A developer, in 2 of 11 runs with a hostile leader.
**How it showed.** The leader was deposed, but no move began for 40 s. The new leader never listed its own host as live.
**What caused it.** A millisecond after its own election, the host asked the ledger who leads. A control host's cache still named the deposed leader, which took the host back and kept it.
**The fix.** A host follows no term below the one that its last election has shown it.
**The test.** `Succession.ADeposedLeaderIsNotJoinedAgainWhileTheLedgersCacheStillNamesIt`
