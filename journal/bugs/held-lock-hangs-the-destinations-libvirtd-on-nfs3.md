# A lock that a move leaves hangs libvirtd on NFS 3
Cause: stalls. State: fixed.

**Found by.** An independent review of `67402373` on stock hosts.
**How it showed.** If the domain stopped soon after its move, libvirtd waited 20 s for each disk.
**What caused it.** The destination's daemon held libvirt's lock on the disks for a minute.
**The fix.** A move no longer leaves that lock.
**The test.** `tests/defects/disks/held_lock_hangs_the_destinations_libvirtd_on_nfs3.py`
