# Copies of local disks make other domains' pauses too long
Cause: paused. State: fixed.

**Found by.** All nine runs of the scenario `local-disks`.
**How it showed.** Pauses took up to 754 ms under a limit of 300, and some attempts aborted.
**What caused it.** A pause makes dozens of small requests, one after the other. Each waited behind up to 32 MiB of every host's copies and checks.
**The fix.** Bulk requests have a window that follows the disk's latency, and wait during a pause. A round reads its scattered parts side by side. See [disk-queue](../disk-queue.md).
**The test.** `tests/unit/agent/disk_queue_test.cc`
