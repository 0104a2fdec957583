# Deleted overlays push a kept one off the list of idle overlays
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** After eight more backups of a disk, or eight each of nine disks, a kept overlay was forgotten, and the domain was not restarted.
**What caused it.** [The list](busy-disk-pushes-an-idle-overlay-off-the-list.md) never dropped the overlays that had been deleted.
**The fix.** It keeps 32 for each disk, and lists the newest of every disk first. An overlay that is older than those still makes a restart wait, if its disk has not been written since.
**The test.** `tests/defects/down/later_backups_push_a_kept_overlay_off_the_list.py` and `deleted_overlays_fill_the_list.py`
**Later.** `deleted_overlays_fill_the_list.py` was deleted with the feature that it tested. `later_backups_push_a_kept_overlay_off_the_list.py` was deleted with the feature that it tested.
