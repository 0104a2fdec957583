# After a commit into a pool's block volume, the stale overlay is booted
Cause: boot. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** As for [any block device](stale-overlay-is-booted-after-a-commit.md), but the check of XML had happened to refuse these domains before.
**What caused it.** Allowing a volume as a backing file let other hosts restart them, and a block device has no time of change.
**The fix.** No other host boots a domain whose backing volume is a block device. It still moves. So, as before, it waits for its own host after a loss of power. A transient one that has come from another host is refused there too.
**The test.** `tests/defects/boot/stale_overlay_on_a_block_volume_is_booted.py`
**Later.** `stale_overlay_on_a_block_volume_is_booted.py` was deleted with the feature that it tested.
