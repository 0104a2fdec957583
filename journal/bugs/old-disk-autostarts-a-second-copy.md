# A host that returns with an old disk can autostart a second copy
Cause: doubled. State: open.

**Found by.** An independent review of the fixes.
**How it showed.** A host's system disk was restored to a time at which a domain with autostart had been shut off there. That domain had since been started and drained. libvirt started it as the host came up, and both copies wrote to one LUN; Gangway gave the event `doubled`. Without the drain, the domain was booted on its base image, under a later overlay.
**What caused it.** The guard is on the disk that went back, and a domain that is shut off has none. libvirt alone does the same.
**What was tried.** The watcher gave every stopped domain with autostart an early guard (`guard_early`). No second copy then started, if the disk was from after the watcher's next look. Without the drain, the domain did not start at all. It was not kept. After every orderly shutdown, no such domain would start, by autostart or by hand, until `gangwayd` and the store were up, and a site whose control hosts are such domains could not start again. Nor does it help with a disk from before Gangway was installed.
**Most is fixed.** A host that boots [asks the coordinator](../autostart-check.md) whether another host runs its domains or ran them last, and whether it ran them itself with a later definition. It stays open where nothing can tell: for a disk from before this hook, and for a domain on local or locked files while no coordinator answers. A restore that gives the files new times is missed too.
**`virsh migrate` [has it too](../libvirts-own-faults.md).** Gangway gives the event `doubled`, and `doctor` warns of disks that no lock protects.
**The test.** `tests/defects/doubled/old_disk_autostarts_a_second_copy.py`, and the scripts that run its other cases. `old_disk_out_of_reach_boots_a_domain_on_its_base.py` is expected to fail.
