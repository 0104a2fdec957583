# The end of a backup on a host that is cut off keeps its domain down
Cause: down. State: fixed.

**Found by.** An independent review of the fixes for returning daemons.
**How it showed.** A committed overlay was deleted while the host could not reach the store. After the host was lost, a mark kept others from booting the unchanged domain.
**What caused it.** [The list of idle overlays](idle-overlay-keeps-a-domain-down.md) counted as a part of the definition.
**The fix.** The comparison leaves it out. A mark also goes if libvirt has only written the same definition again, as it does when a pull backup ends.
**The test.** `tests/defects/down/end_of_a_backup_is_marked_as_a_change.py`
**Later.** `end_of_a_backup_is_marked_as_a_change.py` was deleted with the feature that it tested.
