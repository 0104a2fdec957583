# A lock that a move leaves hangs libvirtd on NFS 3
Cause: stalls. State: partly fixed.

**Found by.** An independent review of `67402373` on stock hosts.
**How it showed.** If the domain stopped soon after its move, libvirtd waited 20 s for each disk.
**What caused it.** The destination's daemon held libvirt's lock on the disks for a minute.
**The fix.** A move no longer leaves that lock. The script has not been run with the fix.
**The test.** `tests/defects/disks/held_lock_hangs_the_destinations_libvirtd_on_nfs3.py`
