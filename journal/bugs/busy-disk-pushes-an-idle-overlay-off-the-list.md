# Backups of one disk push another's committed overlay off the list
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** After 16 backups of one disk, the domain was not restarted, because of the kept overlay of an idle disk.
**What caused it.** [The list of idle overlays](idle-overlay-keeps-a-domain-down.md) kept the last 16 of the whole domain.
**The fix.** It keeps the last few of each disk.
**The test.** `tests/defects/down/busy_disk_pushes_an_idle_overlay_off_the_list.py`
**Later.** `busy_disk_pushes_an_idle_overlay_off_the_list.py` was deleted with the feature that it tested.
