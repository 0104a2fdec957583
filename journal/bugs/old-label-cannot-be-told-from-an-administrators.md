# The label of 0.2.0 cannot be told from an administrator's
Cause: disks. State: fixed.

**Found by.** A reading of the code.
**How it showed.** A transient domain keeps `relabel='no'` through a move. A domain that has it only in its live XML, on a file of QEMU's user, loses it.
**What caused it.** 0.2.0 left no record of the labels that it added. A domain that it has moved, and a labelled one that `virsh migrate` has brought, have the same XML and the same QEMU. libvirt cannot take a label from a running domain.
**What was tried.** Dropping every label that the definition lacks [took a file from its owner](move-drops-an-administrators-label.md). A narrower rule still guessed wrongly, both ways.
**The fix.** A move keeps every label, as `virsh migrate` does, unless the domain's metadata asks it to remove 0.2.0's. That works for a transient domain too. The request is in the domain, since a setting of the host or the drain would also hit the administrator's labels on other domains.
Nova's domains need no request, since Nova writes no such label.
**The test.** `tests/e2e/test_moved_disks.py::test_a_move_leaves_no_label_and_no_lock`
