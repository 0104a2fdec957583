# A staged drain aborts at the least `daemon_memory`
Cause: stalls. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** With no fault, daemons passed their limit, and the move aborted twice.
**What caused it.** Three things. A staging's indexes had no budget. An arriving domain had two whole tables of hashes until its move ended, one of them only for the pages that come before its QEMU has started. And the least value allowed 128 bytes for a page, where a drain [can need 190](../daemon-memory.md).
**What was tried.** The budget alone. The script then still showed in about half of its runs, and a profile of the heap found the second table: 61 MiB of 240.
**The fix.** Stagings get only [the memory that a drain does not need](../staged-owners.md). The table of early pages takes memory only where it is set. With those two the script passed at the old least value, but not with its argument `large`. So the least value now grows with 1/20 of `memory`.
**The test.** `tests/defects/bounds/staged_drain_aborts_at_the_least_daemon_memory.py`, `EarlyPagesTest.TakeNoMemoryForTheHashesOfPagesThatComeLater` and `ConfigTest.TheDaemonsMemoryMustSufficeForItsGuestsPages`
