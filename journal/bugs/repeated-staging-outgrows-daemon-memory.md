# Repeats of a staging grow a daemon without bound
Cause: stalls. State: fixed.

**Found by.** An independent review of the data path of `67402373`.
**How it showed.** After 13 or 14 rounds the destination passed its `daemon_memory`, and dropped its peers.
**What caused it.** Outdated pages stay in the staged log's index, and a pass never stops for lack of memory.
**The fix.** Staged pages have [a budget](../staged-owners.md). At its end a pass stops, and `stage` names the guest and `daemon_memory`. Outdated pages stay, since one that came back would cross twice.
**The test.** `tests/defects/bounds/repeated_staging_outgrows_daemon_memory.py`, and `Staging.StopsAtItsShareOfMemoryAndKeepsWhatItHas`
