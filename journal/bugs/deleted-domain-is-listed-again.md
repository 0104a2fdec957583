# A deleted domain is listed and started again when its host returns
Cause: doubled. State: partly fixed.

**Found by.** A developer, by reading the code that lists domains which ran unseen.
**How it showed.** A host lost power after the ledger had a record of a new domain, and before the host had its note. An administrator ran `gangway vm delete`. The host returned, and the domain was started there. It never ran twice.
**What caused it.** Only the note ends the hook's word that a domain [runs unseen](domain-is-forgotten-before-its-new-host-has-seen-it.md). A deleted record looked like one that had never been written.
**The fix.** The deletion of such a record leaves a key for its host, by the domain's UUID. The host asks for that before it has the domain listed. It costs a few bytes in the store until the host returns.
libvirt still starts the domain if it has autostart, since it was never guarded. So may a host to which `virsh migrate` brought it unseen, since no record names that host.
**The test.** `tests/e2e/test_restart_traces.py::test_a_deleted_domain_is_not_started_though_its_host_was_lost_before_it_had_a_note`; for what is left, `tests/defects/doubled/deleted_domain_with_autostart_is_started.py`
