# A source's dead libvirtd keeps a moved domain from starting
Cause: down. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** `virsh start` failed at the new host, for as long as the old host's libvirtd was down.
**What caused it.** The source held libvirt's lock on the disks until it had ended its paused copy, which needs libvirtd.
**The fix.** The lock lapses after 20 s without a libvirtd, and is taken again as one starts.
**The test.** `tests/defects/sight/dead_libvirtd_of_a_source_keeps_a_moved_domain_down.py`
