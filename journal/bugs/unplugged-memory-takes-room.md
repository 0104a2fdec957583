# Unplugged virtio-mem counts as a guest's memory
Cause: answers. State: fixed.

**Found by.** A trial of situations from public reports.
**How it showed.** An empty host of 4 GiB refused a guest of 256 MiB that had an unplugged virtio-mem device of 8 GiB.
**What caused it.** The size was that of `<memory>`, which includes the whole device.
**The fix.** Such a device counts with the larger of what is plugged and what is requested, also for huge pages and for the next boot. The record has the rest as `unplugged_bytes`, so that a destination accepts a QEMU with that many addresses.
libvirt has no event for a new request. A list learns of it when the guest plugs the first block, or when a drain looks.
**Its cost.** A hostile source can fill the unplugged part, or claim one that does not exist. To check the claim would gain nothing, since a guest with a real device can touch that memory too.
**The test.** `tests/e2e/test_large_domains.py`, `Description.LeavesOutTheMemoryThatIsNeitherPluggedNorRequested`
