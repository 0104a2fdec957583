# `vm settle` returns while another host still has the definition
Cause: answers. State: fixed.

**Found by.** An independent campaign of lost hosts, in 4 of 4 tries.
**How it showed.** For 0.6 s after the command had succeeded, the domain was defined on two hosts. The loser's move file kept that copy from starting.
**What caused it.** A loser waits for the keeper's report, and the command waited only for the keeper.
**The fix.** The command then wakes each loser that has answered with a copy, and waits until it has settled or lists none. A source settles only after its `after_move` hook, so its list counts too.
After 10 s the command succeeds all the same, since the domain can be started in only one place. `--all` waits in the same way.
**The test.** `DomainsTest.SettleReturnsOnlyWhenALiveLoserHasNoDefinition`
