# A host refuses to restart its own transient domain
Cause: down. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A transient domain had a disk in `/var/lib/libvirt/images`. After its host rebooted, it stayed down until that path was added to `guests.allow`.
**What caused it.** There was no definition to start, so the saved XML was checked as if another host had written it.
**The fix.** It is trusted as a definition would be, if this host's own note says that the domain was taken up here and last ran here, and the ledger says that this host wrote the XML (`Host::boot`).
**Its cost.** As with a defined domain, the files that its images name are not checked on that host.
**The test.** `tests/defects/down/host_refuses_its_own_transient_domain.py`
**Later.** `host_refuses_its_own_transient_domain.py` was deleted with the feature that it tested.
