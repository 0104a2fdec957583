# A host can slow the store by reads
Cause: hostile. State: fixed.

**Found by.** A developer, while writing the threat model. It was a known issue without a test.
**How it showed.** A control host answered a host's calls as fast as they came. Most calls read the store, and one host could take every place among those that change a guest's record.
**What caused it.** Only what a host wrote had a bound.
**The fix.** At each control host, a host has a share for each of four kinds of call: 16 under way, 8,192 at once and then 200 a second (`ledger/server/call_shares.h`). A reply of 160 KiB counts as one more call.
Decisions of moves and elections are kinds of their own, so a host's other calls never delay them.
**The cost.** One host has 16 changes under way, where it could have 32. A host that has retried through a long outage of the store may catch up at only 200 calls a second.
**The test.** `ServiceTest.AnswersAHostsFloodOfCallsOnlyAtItsShare`, `CallShares.*`. `tests/e2e/test_full_racks.py` shows that an honest rack does not wait.
