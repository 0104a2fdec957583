# A pinned guest's memory arrives on the wrong NUMA node
Cause: answers. State: fixed.

**Found by.** A trial of situations from public reports, on an emulated host with two nodes.
**How it showed.** A domain was kept to one node by its pins, or by `mode='restrictive'`. `virsh migrate` put all 66 MiB there, and Gangway all 70 MiB on the other node. Nothing reported it.
**What caused it.** `gangwayd` touches each page first, and the kernel goes by the toucher's core, policy and cpuset. Only a mapping's own policy, which `strict` sets, came out right.
**The fix.** A thread takes the setting of QEMU's main thread while it writes. [numa.md](../numa.md) has the options.
**The test.** `tests/kvm/test_numa.py`, and `Numa.*` for the choice of a setting
