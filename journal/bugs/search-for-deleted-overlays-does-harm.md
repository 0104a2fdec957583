# Looking for deleted overlays hangs a drain, and forgets overlays that are kept
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** An earlier overlay was on a file server that now hung, and the next commit stopped the domain's drain. An overlay that had been moved, or that of a third disk beside two with 32 each, kept a domain from being restarted.
**What caused it.** [The first fix for a crowded list](deleted-overlays-crowd-the-list.md) looked at each earlier overlay at every commit, and listed the disks one after another.
**The fix.** No overlay is looked at twice, and the disks take turns in the list.
**The test.** `tests/defects/vault/old_overlay_on_hung_storage_stops_a_drain.py`, `tests/defects/down/moved_overlay_is_forgotten.py` and `two_disks_fill_the_list_of_overlays.py`
**Later.** `moved_overlay_is_forgotten.py` was deleted with the feature that it tested. `two_disks_fill_the_list_of_overlays.py` was deleted with the feature that it tested.
