# A settled domain wakes from an old managed save
Cause: boot. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** A host had an old definition of the domain, with a managed save. `vm list` offered that host, and `vm settle --disk` named the latest overlay and exited with 0. `virsh start` then restored the old memory, and opened the overlay's base for writing.
**What caused it.** `Settling::change_own()` edits the definition, and does not look for a managed save. That has its own XML, and libvirt prefers it.
**The fix.** `vm settle` refuses while the keeper has a managed save, and names the file. Gangway cannot tell whether it is the guest's latest state. `settled_domain_resumes_an_old_managed_save.py` follows that advice.
**The test.** `tests/defects/settle/settled_domain_wakes_from_an_old_managed_save.py`
