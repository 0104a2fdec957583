# A move's hard link stays after a start by hand
Cause: disks. State: fixed.

**Found by.** An independent review, by reading.
**How it showed.** A source lost power in a move, and the domain was started with `virsh start`. The hard link beside its disk stayed until its next move, and would have kept the data of a disk that was deleted meanwhile.
**What caused it.** Only Gangway's own boot of a domain looked for such links.
**The fix.** The daemon also looks when it takes up a domain that is not held. That costs one connection to libvirtd and a `stat` of each disk, and at most 5 s if the storage hangs. The link of a domain that is never started again stays.
**The test.** `tests/e2e/test_domain_leftovers.py::test_a_start_by_hand_removes_the_link_that_a_lost_source_has_left`
