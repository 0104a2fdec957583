# Two control hosts that are replaced at other addresses never join the store
Cause: store. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** Of five, each successor waited for the other. Of three, `--abandon` never started the store, although the survivor's disk was whole.
**What caused it.** A supervisor refused any member at an address that `store.members` lacks, [except its own](member-with-a-new-address-never-joins.md). And an empty etcd can take only a seat that has its address, which only a majority can change.
**The fix.** A member at another address is known by its name. A supervisor rejoins beside it only if all that serve have the same new address for that name, and are a majority without it. So one with an old `store.members` still changes nothing, and the store never needs an old machine that still votes.
A member that died while it was rejoining leaves a seat without a name. Its successor takes that seat if every other member has one.
If a majority is abandoned, and an empty member has found no seat for 20 s, the member with the best log starts alone. In those 20 s it would join the old machines, if it could reach them.
**The cost.** Abandoned machines that are a majority, and are only cut off, go on as a second store. docs/store.md says to make sure that they are off. Two seats without a name, both at old addresses, are still refused, and the log names them.
**The test.** `tests/integration/etcd/replacement_test.cc`, and `rejoin_test.cc::AMemberThatDiedWhileRejoiningIsReplacedAtAnotherAddress` beside it.
