# A transient domain's own host boots a stale overlay after a commit into a block volume
Cause: boot. State: gone with its feature.

**Found by.** An independent review of the last fixes.
**How it showed.** A daemon was stalled from a commit's pivot until its host lost power. That host returned, and booted the overlay on the volume that the guest had gone on writing to.
**What caused it.** A transient domain has no definition but the store's, and [a commit into a block device leaves no trace](stale-overlay-is-booted-after-a-commit.md).
**What was tried.** Refusing every such start (cc4d8c99). That [kept the domain down after any loss of power](own-host-refuses-a-block-volume.md), with or without a commit, and was taken back for the domain's own host. The bug is older than both changes. A sound fix would keep libvirt's live XML on the host's own disk.
**The test.** `tests/defects/boot/own_host_boots_a_stale_overlay_on_a_block_volume.py`
**How it ended.** Gangway no longer restarts domains.
