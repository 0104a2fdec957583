# A long request to the ledger leaves faster than its grant allows
Cause: cap. State: fixed.

**Found by.** A developer, while writing down the limits of the cap.

**How it showed.** By reading, and then in unit tests. With no leader, a request of 24 kB left within 2 ms, where its host's share is 12 kB a second. With a leader, one of 512 KiB was paid for over two seconds, and could then leave at once.

**What caused it.** A reply was cut to fit its grant, but a request was always sent whole.

**The fix.** A request that is larger than its grant goes on a connection of its own, at that many bytes a second, while the grant is held (`ledger/client/slow_request.cc`). A call gets at most an eighth of a second's budget.

**Its cost.** Such a request takes a handshake more, and time: a domain's definition of 16 kB needs 3 s while its rack has no leader. Under a low cap, long replies come in more pieces.

**The test.** `LedgerPacerTest.LongRequestLeavesNoFasterThanTheShareAllows`, `UplinkTest.CallGetsNoGrantForMoreThanASecondHolds`
