# A restored or deleted record of grants counts as complete
Cause: cap. State: fixed.

**How it showed.** By reading.

**What caused it.** A rack without a `HoldsRecord` was taken never to have granted anything, and a record from a backup was believed. The next leader then left no room for bytes that still waited in a frozen sender's socket.

**The fix.** A rack's first election writes its first record, so one that is absent later has been deleted. A record that is older than the store's last restore or acceptance is incomplete too. The leader then leaves half of the cap for 65 s.

**Test.** `ServiceTest.HoldsThatWereDeletedOrRestoredAreIncomplete`.
