# A nearly full disk at a destination leaves a guest that nobody can control
Cause: arrival. State: gone with its feature.

**Found by.** The independent tester who made the seventh check of the promises.
**How it showed.** The disk of a destination's `/etc/libvirt` filled up as a domain arrived. The drain said "safe". libvirt listed the domain as shut off while its QEMU ran, and `virsh start` ran it twice.
**What caused it.** If libvirt 9.0 cannot write a domain's first definition, it forgets that domain, even one that runs. Gangway then defined it again, which made another domain, and took that for the arrival.
**The fix.** The daemon first writes a larger file to that disk, and waits if there is no room. If libvirt forgets a running domain all the same, the daemon defines nothing, and its log asks for a restart of libvirtd, which finds the domain again. Until then the move is not committed, and the source keeps its definition.
**What is left.** If the definition fails although the disk had room, an operator must restart libvirtd. The guest runs meanwhile, but `virsh` cannot reach it.
A reload of libvirtd (SIGHUP) was tried, and does not find the domain. Gangway does not restart libvirtd, since that would break the jobs of the host's other domains.
**The test.** `tests/defects/arrival/full_disk_orphans_an_arrival.py`, `tests/defects/arrival/failed_define_orphans_an_arrival.py`; for what is left, `forgotten_arrival_waits_for_libvirtd.py` beside them
**How it ended.** The destination now defines a domain before its pause, and the move is aborted if that fails. `tests/e2e/test_domain_early_definition.py` has the case that was left.
