# A snapshot on top of a reused, idle overlay is missed
Cause: boot. State: open.

**Found by.** An independent tester of the last fixes for domains.
**How it showed.** A committed overlay was used again, and got a second snapshot before the guest wrote, while the daemon was stalled. The host lost power, and another booted the base image.
**What caused it.** The first is [listed as idle](idle-overlay-keeps-a-domain-down.md), and the search sees only the images that lie directly on a disk.
**What was tried.** Nothing yet. The search could also look for images on top of each one that it passes over.
**The test.** `tests/defects/boot/snapshot_above_an_idle_overlay_is_missed.py`
