# A host can fill its neighbours' vaults
Cause: hostile. State: fixed.

**Found by.** A developer, while writing the threat model. It was a known issue without a test.
**How it showed.** While a drain could enter its rack, a host to which nothing moved sent a neighbour frames until that one's disk was full. It could also use up the neighbour's 16,384 logs.
**What caused it.** A mirror took all that any host of its rack sent.
**The fix.** In each drain a writer may put twice the memory of the guests that the ledger has sent it. Beyond that it may put until it has taken as much as is left of the disk. It may start 1,024 logs (`replication/mirror_shares.h`).
The second rule is there because an honest log has no fixed size: a guest may write much, and an aborted move leaves its pages.
**What remains.** The count is for one drain, and is lost when the mirror's daemon restarts. So each further drain or restart lets a hostile host take half of what is left.
**The cost.** A mirror whose disk is more than half filled by such an honest log refuses it, as it did when it was full, and the writer turns to the next host. The ledger's list of a rack's hosts grows by 6 bytes for each destination.
**The test.** `MirrorTest.LetsNoNeighbourFillItsDiskUnlessTheLedgerHasSentItThatMuch`, `MirrorTest.LetsNoNeighbourUseUpItsLogs`.
