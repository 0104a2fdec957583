# A domain ends shut off if its daemon, libvirtd and QEMU all die after Finish
Cause: arrival. State: open.

**Found by.** The developer of the [record of events](../unobserved-hosts.md#a-daemon-and-a-qemu-that-both-die-in-finish).
**How it showed.** The destination's daemon died as libvirt finished an arrival. Its libvirtd and then the new QEMU died before the daemon was back. The domain ended shut off there, although its source still had a whole, paused copy.
**What caused it.** Anybody may resume a domain once Finish has ended. The source's copy may run again only on proof that nobody did, since older memory would corrupt a disk that has been written to.
That proof is libvirtd's events, and ends with libvirtd. A libvirtd that comes back can resume the domain with no record of ours.
**Why it stays.** A QEMU that ran and then died leaves the same files as one that never ran. So the domain is treated as any whose QEMU has crashed: its disks and its definition are whole, an event names its host, and `virsh start` boots it.
**The test.** `tests/defects/arrival/three_deaths_after_finish_shut_the_domain_off.py`
