# After a commit that the store has not heard of, the stale overlay is booted
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the fixes to restarts.
**How it showed.** A daemon was stalled during `virsh blockcommit --active --pivot`, the guest wrote on to its base, and the host lost power. Another host booted the old overlay on that base, which is a mix of old and new data.
**What caused it.** Nothing looked for a backing file that is newer than its overlay. A qcow2 base that had grown was refused by its size, until [another fix](commit-into-a-base-keeps-a-domain-down.md) dropped that check. A raw base never was.
**The fix.** A host does not boot the store's definition if a backing file is as new as the disk above it, or newer, unless the domain's host has listed it with that very time of change (`refuse_outdated_overlays`). So an older base never counts, nor does the flush that follows a snapshot.
There is no slack: a few seconds of it would let a commit's own writes pass, and also the guest's first writes after the pivot.
**Its cost.** A loss of power during a commit [can keep the domain down](commit-into-a-base-keeps-a-domain-down.md), now with a raw base too. The host reads the chain's headers every 5 s. The rule needs both to be files, with times from clocks that agree; otherwise [the older limit](restart-boots-the-base-image.md) holds.
A block device has no such time, so a commit into one is still missed (`boot/stale_overlay_on_a_block_device_is_booted.py`, which is expected to fail).
**The test.** `tests/defects/boot/stale_overlay_is_booted_after_a_commit.py`, also with `raw`, and `Traces.ABackingFile*`
**How it ended.** Gangway no longer restarts domains.
