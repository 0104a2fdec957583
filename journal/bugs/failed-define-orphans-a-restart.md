# A failed define at a restart leaves a QEMU that libvirt has forgotten
Cause: down. State: gone with its feature.

**Found by.** An independent review of the fixes.
**How it showed.** libvirt failed once to write the definition of a domain that was being booted. Gangway started a second QEMU, or could start none, since the first had the disk's lock. The first never ran.
**What caused it.** The same as [at an arrival](full-disk-orphans-an-arrival.md), whose fix missed restarts.
**The fix.** No QEMU is started while the domain's pid file names a live one. The log asks for a restart of libvirtd, and the guest is down until then.
**What is left.** That restart is an operator's, as at an arrival. To kill the forgotten QEMU was considered, and not built: libvirt would not end its helpers or give its disks back, and somebody may have resumed it.
**The test.** `tests/defects/down/failed_define_orphans_a_restart.py`, also with `diskless`; for what is left, `forgotten_restart_waits_for_libvirtd.py` beside it
**How it ended.** Gangway no longer restarts domains.
