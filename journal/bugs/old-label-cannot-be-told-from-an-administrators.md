# The label of 0.2.0 cannot be told from an administrator's
Cause: disks. State: open.

**Found by.** A reading of the code.
**How it showed.** A transient domain keeps `relabel='no'` through a move. A domain that has it only in its live XML, on a file of QEMU's user, loses it.
**What caused it.** 0.2.0 left no record of the labels that it added. A domain that it has moved, and a labelled one that `virsh migrate` has brought, have the same XML and the same QEMU. libvirt cannot take a label from a running domain.
**What was tried.** Dropping every label that the definition lacks [took a file from its owner](move-drops-an-administrators-label.md). The present rule is the narrowest that still frees what 0.2.0 has moved.
**The test.** `tests/defects/disks/transient_domain_keeps_an_old_label.py`, and `move_drops_a_label_of_the_live_xml.py` beside it
