# Staged pages take more than `staging_disk`
Cause: vault. State: fixed.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** Under a limit of 6.29 MB, the log of staged pages took 6.66 MB. [An earlier check](../check-of-staging.md) had seen 29.6 MB for 25.2 MB. The manual no longer says so.
**What caused it.** A growing log allocates a quarter of its size ahead, from 1 to 64 MiB. `StagingDisk::why_no_room()` counts that only afterwards. So the excess is at most about 64 MiB for each log.
**The fix.** With `staging_disk` set, such a log allocates nothing ahead. The check also leaves room for the frames' labels and the guests' lists.
**The test.** `tests/defects/bounds/staged_pages_pass_staging_disk.py`
