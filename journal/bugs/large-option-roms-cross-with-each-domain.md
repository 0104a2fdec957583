# Large option ROMs cross with each domain
Cause: resends. State: open.

**Found by.** A developer, in [the fix for small RAM blocks](small-ram-blocks-cross-with-each-domain.md).
**How it showed.** Two domains had the same 8 MiB of option ROMs, and 2,148 pages crossed with their device states.
**What caused it.** The annex for copies of such blocks has a fixed size of 4 MiB.
**What was tried.** With an annex of 96 MiB, which is the limit of those blocks, no such page crossed. It was not kept. By arithmetic each domain's hashes would take 1.2 MB more, so a host with many tiny domains would pass the least `daemon_memory`.
**The fix.** None yet. The source could choose the size, and name it in its offer. Both ends would have to keep it across a restart. That was not built.
**The test.** `tests/defects/resends/large_option_roms_cross_with_each_domain.py`
