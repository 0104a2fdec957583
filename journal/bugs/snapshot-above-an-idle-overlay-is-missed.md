# A snapshot on top of a reused, idle overlay is missed
Cause: boot. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** A committed overlay was used again, and got a second snapshot before the guest wrote, while the daemon was stalled. The host lost power, and another booted the base image.
**What caused it.** The first is [listed as idle](idle-overlay-keeps-a-domain-down.md), and the search saw only the images that lie directly on a disk. It also missed one above an overlay that was too old to count.
**The fix.** The search follows the backing chain of each recent image, for up to 32 images on the same file system (`lies_on`).
**Its cost.** It reads more headers within its 2 s.
**The test.** `tests/defects/boot/snapshot_above_an_idle_overlay_is_missed.py`, and `Traces.AnOverlayAboveAnOldOneIsFound`
**Later.** `snapshot_above_an_idle_overlay_is_missed.py` was deleted with the feature that it tested.
