# A checkpoint of a domain that has just arrived is deleted
Cause: deleting. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A backup made a checkpoint at the destination, before the daemon there had defined the domain. The command succeeded, and afterwards libvirt did not know the checkpoint. A copy was kept, under an event about an earlier definition that had never existed.
**What caused it.** Before it defines a domain, a host sets aside what it had of it. It took each checkpoint for a part of that.
**The fix.** A checkpoint that was made since the domain's QEMU started is the guest's own, and stays. libvirt shows it without a parent, since the older ones are added afterwards; each has its own bitmap.
**What it costs.** One more call of libvirt for each checkpoint that the host has.
**The test.** `tests/defects/deleting/checkpoint_of_an_arrived_domain_is_deleted.py`
