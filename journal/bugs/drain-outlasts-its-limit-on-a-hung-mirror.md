# A drain gives up after 3 minutes, not 2, if a mirror's disk hangs
Cause: vault. State: fixed.

**Found by.** The simulator, run by a developer.
**How it showed.** The only possible mirror stopped syncing. Five seeds of the simulator's `--stalls` failed.
**What caused it.** The sync was given up after 60 s. The repair then read frames that were already there, which counted as progress.
**The fix.** A repair of an uncommitted image counts as work only once it fetches frames, and never on a failed disk. The sync is given up after 10 s.
**The test.** `tests/defects/vault/drain_outlasts_its_limit_when_a_mirrors_disk_hangs.py`
