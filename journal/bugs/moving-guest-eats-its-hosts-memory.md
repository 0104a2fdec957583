# A moving guest eats its host's memory
Cause: stalls. State: fixed.

**Found by.** An independent review of guests' memory, devices and disks.
**How it showed.** A guest of 32 MiB kept switching a PCI card off and on. In its last rounds its QEMU grew by 550 MiB a second.
**What caused it.** Gangway held QEMU's migration back by not reading it. QEMU then waited inside an RCU read section, and freed no old map of the guest's memory.
**The fix.** A migration that has waited for 0.1 s is [parked](../watch.md#how-qemu-waits) outside that section.
**The test.** `tests/defects/watch/moving_guest_eats_its_hosts_memory.py`, and `await_grace_period()` in `tests/e2e/test_domain_jobs.py`
