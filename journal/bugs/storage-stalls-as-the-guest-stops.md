# Storage that stalls as a guest is stopped freezes it
Cause: paused. State: open.

**Found by.** The developer of [the check before a stop](../stalled-storage.md).
**How it showed.** Under a limit of 2 s, the guest stood still for as long as its disk could not flush.
**What caused it.** QEMU stops the processors, and then waits for its disks with its main lock held. No command reaches it until they answer.
**What was tried.** Each disk is read, and [flushed](pause-begins-on-storage-that-cannot-flush.md), just before the stop. No check can see a stall that begins after it.
**The test.** `tests/defects/watch/storage_stalls_as_the_guest_stops.py`
