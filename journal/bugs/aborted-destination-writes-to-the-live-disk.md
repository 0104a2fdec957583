# An aborted destination writes into the disk of the running guest
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With libvirt 11.3, a qcow2 image with a checkpoint on a SAN had blocks of the guest overwritten, after a move that was aborted late.
**What caused it.** libvirt's Finish came before the handover, and in 11.3 it opens the disks for writing. That QEMU stored its bitmap as it ended, long after the source had run on.
**The fix.** Finish follows the handover. Before it the agent only sends the stream, and sees that QEMU has loaded it when QEMU closes that pipe: libvirt tells nothing without Finish, and allows no command to the monitor.
libvirt now ends the new copy if its daemon dies just after the handover. The guest then goes back to its source, and the move is made again.
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_domain_that_never_ran_goes_back_though_its_destinations_daemon_died`, which asserts that libvirt's job lasts until the ledger has decided.
