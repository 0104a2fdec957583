# A daemon that returns deletes the firmware variables of a domain that `virsh migrate` has brought
Cause: deleting. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A destination's daemon died in a move, and the administrator finished it by hand. When the daemon returned, the running guest's file was gone.
**What caused it.** It removed the file that libvirt had made for the aborted move, without asking whose that was by now.
**The fix.** The file is removed only if libvirt answers that it has no such domain.
**The test.** `tests/defects/deleting/returning_daemon_deletes_a_migrated_domains_variables.py`
