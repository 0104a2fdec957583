# A guest's own lease keeps it paused after a restart of libvirtd
Cause: paused. State: partly fixed.

**Found by.** A reading of each place where a guest is stopped, after [a lease had been lost](late-pause-drops-the-lease.md).
**How it showed.** With virtlockd, libvirtd was killed as QEMU stopped the guest for its pause. Each later resume failed with "Lockspace resource is locked".
**What caused it.** libvirt gives up a domain's leases after the stop, so this one still had them. A resume asks for them again, and virtlockd grants none twice, even to its holder.
**What was tried.** libvirt has no call that gives up the leases of a paused domain. To have QEMU resume the guest after any such refusal would run it beside a second copy on another host.
**The fix.** If this host's virtlockd has that lease's file open, no other host has the lease. Gangway then has QEMU resume the guest, and makes a quiet stop, in which libvirt gives up the leases and takes them again.
Another domain of the same host is kept from the disks by QEMU's own locks. With sanlock the guest would stay paused, if that refuses too.
**Still open** for a domain with several written disks. A refused resume keeps the leases that it has got, so this host may have the first while another has the second. An independent review showed that a first form of the fix then ran the guest against that host's lease.
**The test.** `test_a_guest_runs_on_if_libvirtd_dies_before_it_gives_up_the_lease` in `tests/e2e/test_domain_stops.py`
