# Large option ROMs cross with each domain
Cause: resends. State: fixed.

**Found by.** A developer, in [the fix for small RAM blocks](small-ram-blocks-cross-with-each-domain.md).
**How it showed.** Two domains had the same 8 MiB of option ROMs, and 2,148 pages crossed with their device states.
**What caused it.** The annex for copies of such blocks had a fixed size of 4 MiB.
**What was tried.** With an annex of 96 MiB, which is the limit of those blocks, no such page crossed. It was not kept. By arithmetic each domain's hashes would take 1.2 MB more, so a host with many tiny domains would pass the least `daemon_memory`.
**The fix.** The source gives the annex as much as the domain's small blocks can hold, and names that size in its offer. Both ends keep it in the instance's notes. An instance of 0.2.0 has no such note, and keeps its 4 MiB, so its root stays the same. One that has gained a ROM is taken up again before it leaves.
**The cost.** 12 kB of hashes for each MiB beyond 4, and one new field in the offer.
**The test.** `tests/defects/resends/large_option_roms_cross_with_each_domain.py`, `Annex.KeepsTheSizeThatWasChosenWithinItsLimits`
