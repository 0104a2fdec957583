# A deleted domain is listed and started again when its host returns
Cause: doubled. State: fixed.

**Found by.** A developer, by reading the code that lists domains which ran unseen.
**How it showed.** A host lost power after the ledger had a record of a new domain, and before the host had its note. An administrator ran `gangway vm delete`. The host returned, and the domain was started there. It never ran twice.
**What caused it.** Only the note ends the hook's word that a domain [runs unseen](domain-is-forgotten-before-its-new-host-has-seen-it.md). A deleted record looked like one that had never been written.
**The fix.** The deletion of such a record leaves a key for its host, by the domain's UUID. The host asks for that before it has the domain listed. It costs a few bytes in the store until the host returns.
libvirt still started the domain if it had autostart, since it was never guarded. So the host now guards such a domain before it asks the ledger for a record, with the file `UUID.asked`, until it has the note.
After a reboot the daemon clears the autostart of a deleted domain, and starts one that is still its own or has no record (`UnlistedDomains::end_early_guard`).
**Its cost.** Two more syncs when a domain with autostart is taken up. After a loss of power in between, it waits for the store, as a guarded one does.
A host to which `virsh migrate` has brought a domain, and whose daemon never saw it, has no record to delete, and starts it as it would without Gangway.
**The test.** `tests/e2e/test_restart_traces.py::test_a_deleted_domain_is_not_started_though_its_host_was_lost_before_it_had_a_note`, and `tests/defects/doubled/deleted_domain_with_autostart_is_started.py`, also with `kept`
**Later.** `deleted_domain_with_autostart_is_started.py` was deleted with the feature that it tested.
