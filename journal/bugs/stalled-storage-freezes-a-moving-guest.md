# A move stops a guest whose storage has stalled
Cause: paused. State: fixed.

**Found by.** A trial with Ceph.
**How it showed.** The guest stood still for 14.8 s, under a limit of 300 ms.
**What caused it.** QEMU's stop waits for the disks' requests.
**The fix.** The source [tries each disk](../stalled-storage.md) before each stop. Storage that stalls after that still prolongs the pause, as under `virsh migrate`.
**The test.** `tests/e2e/test_domain_storage.py`
