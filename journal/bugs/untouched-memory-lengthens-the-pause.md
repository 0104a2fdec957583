# Untouched memory lengthens the pause, until the guest is refused
Cause: paused. State: fixed.

**Found by.** A trial of situations from public reports.
**How it showed.** An idle guest with 128 MiB in use paused for 43 ms at a size of 3 GiB, and for 164 ms at 32 GiB. At 96 GiB it was stopped three times, and refused.
**What caused it.** Scans, page sets, the root and the tables all grew with the guest's addresses.
**The fix.** They follow the memory that is in use: see [untouched-memory.md](../untouched-memory.md).
**The test.** `tests/e2e/test_large_domains.py`, `Tables.OfAHugeGuestFindTheirFewPagesAndHaveThemInTheRoot`, `ProcessMemory.FindsTheFewChunksThatAreUsedAmongManyHoles`
