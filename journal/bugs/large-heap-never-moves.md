# A domain whose QEMU has a heap of over 512 MiB never moves
Cause: stalls. State: fixed.

**Found by.** A trial of situations from public reports.
**How it showed.** QEMU 10 with 44 virtio disks has a heap of 650 MiB, of which little is resident. Each attempt aborted with "its QEMU's lists of RAM blocks and devices were not found".
**What caused it.** The search copied each heap whole, and so left out any of over 512 MiB, even the main one.
**The fix.** It reads a heap of any size in parts of 1 MiB, and passes over those that were never touched. The searches for disks and displays use the same reader.
**The test.** `RamBlocks.AreFoundAnywhereInAHeapOfAnySize`, `tests/e2e/test_large_domains.py`
