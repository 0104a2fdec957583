# The dry run passes a domain that is pinned to a core which its destination lacks
Cause: answers. State: fixed.

**Found by.** A reading of the code.
**How it showed.** Each move aborted as libvirt started the new QEMU, and no plan avoided that host.
**What caused it.** Pins and NUMA nodes were no needs.
**The fix.** They are. A list of cores needs one that is online, as `sched_setaffinity` does. Where libvirt uses cpusets it needs all to exist, since the kernel refuses the list otherwise. To ask for all everywhere would refuse domains that `virsh migrate` moves.
**The test.** `tests/e2e/test_domain_refusals.py::test_a_pin_to_a_core_that_the_destination_lacks_is_foretold`, `Pins.*`
