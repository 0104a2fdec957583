# A host that returns with a much older disk refuses its own domain
Cause: down. State: partly fixed.

**Found by.** An independent tester of the operator's tools.
**How it showed.** A domain was shut down and started again. Its host later came back with its system disk as it had been before that. It took the old definition for another domain's, cleared its autostart, and did not boot the guest. `gangway vm reboot` started it elsewhere.
**What caused it.** Each start by hand begins a new life, with a new record. The host's note is of another life than the record, and lives have no order.
**The fix.** The record and the note say when their life began, and the note names its store. The record wins only if it began later, no other store or backup has been accepted since, and this host ran and described that life.
Either test alone could take a backup for an old disk, and boot the guest on an old definition. The host then boots the store's definition, and keeps a copy of its own.
**The cost.** A domain's record has 8 more bytes. The first try to start the domain fails on purpose, since the coordinator may have relied on the old note, and not waited for silent hosts.
**What is left.** The host refuses as before if its disk has no note of the domain, as when that was shut off at the time: nothing then says whose the definition is, or how old. So it does if the note is from an earlier release or another store, or from before the host knew its store.
The store's definition is checked like another host's, since the note that said who wrote it is lost. So a local disk needs its entry in `guests.allow`.
**The test.** `tests/defects/down/old_disk_refuses_its_own_domain.py`, and `DomainNotes` in `tests/unit/agent/domain_rules_test.cc`; for what is left, `disk_of_a_stopped_domain_refuses_it.py` beside the first
