# A restart of libvirtd in the pause kills the guest
Cause: down. State: fixed.

**Found by.** An independent check of the move without QEMU's stream, before any release had it.
**How it showed.** libvirtd was killed and started while QEMU was held in its save. The guest ended shut off, in three runs of three.
**What caused it.** QEMU gave the save's late answer to the new libvirtd. That took it for a failure of `qmp_capabilities`, and killed QEMU.
**The first fix.** The daemon ended the save as soon as its call to libvirtd failed. A frozen daemon could not, and nothing showed that it always came before the new libvirtd.
**The fix.** libvirtd runs Gangway's hook before it connects to any QEMU. That [reads the save to its end](../no-stream.md#a-save-that-anybody-may-end).
**The test.** `test_a_guest_outlives_a_restart_of_libvirtd_in_its_save` in `tests/e2e/test_domain_jobs.py`.
