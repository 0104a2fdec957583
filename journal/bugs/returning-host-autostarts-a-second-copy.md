# A dead host that returns autostarts the domains that were started elsewhere
Cause: doubled. State: fixed.

**Found by.** An independent review of the manual.
**How it showed.** The manual's steps for a dead host define its domains on other hosts. When the host was switched on again, libvirt started each a second time, on the same disks.
**What caused it.** Only a domain that was moving had a fence. A first fix asked the coordinator, but took silence for "no": that of the control hosts for 30 s, and that of the domain's new host.
**The fix.** A domain [autostarts only on evidence](../autostart-check.md), from the coordinator, from all other hosts, or from its disks. Otherwise it waits, and `gangwayd` starts it later. [One case is left](domain-without-disks-is-autostarted-twice.md).
**The test.** `tests/e2e/test_second_copies.py`
**The cost.** A boot's autostarts are held for up to 30 s. A domain on shared disks without locks stays down while nobody can tell, unless you `virsh start` it.
