# A domain with a transient disk stays down after a loss of power
Cause: down. State: gone with its feature.

**Found by.** An independent review of the core.
**How it showed.** libvirt refused to start it: "Overlay file ... for transient disk 'vda' already exists". `gangway vm list` names the file.
**What caused it.** libvirt removes that overlay only when the domain stops in order. Without Gangway it refuses too.
**What was tried.** Nothing was built. It would be the only file of a guest's that Gangway deletes.
**The test.** `tests/defects/down/transient_disk_keeps_a_domain_down.py`
**How it ended.** Gangway no longer restarts domains.
