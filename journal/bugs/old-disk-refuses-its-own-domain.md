# A host that returns with a much older disk refuses its own domain
Cause: down. State: open.

**Found by.** An independent tester of the operator's tools.
**How it showed.** A domain was shut down and started again. Its host later came back with its system disk as it had been before that. It took the old definition for another domain's, cleared its autostart, and did not boot the guest. `gangway vm reboot` started it elsewhere.
**What caused it.** Each start by hand begins a new life, with a new record. The host's note is of another life than the record, and lives have no order.
**What was tried.** Nothing was built. Letting the record win is one line in `why_uuid_is_taken`. But the host sees the same when the store is from a backup and its own definition is the newer one, and it would then boot the guest on an old disk. So it waits, says why, and keeps everything.
**The test.** `tests/defects/down/old_disk_refuses_its_own_domain.py`
