# A move fills unplugged shared memory, and the kernel kills the guest
Cause: deleting. State: fixed.

**Found by.** An independent review on stock hosts.
**How it showed.** A domain with memfd, virtio-mem and a `hard_limit` was killed by a drain.
**What caused it.** Only anonymous memory had holes. Reading a hole of a shared file allocates it.
**The fix.** For a shared mapping on tmpfs, the mapped file is asked for its holes. hugetlbfs cannot be asked.
**The test.** `tests/defects/bytes/move_fills_unplugged_memory_and_kills_the_guest.py` and `ProcessMemory.IsSweptWithoutFillingSharedMemory`
