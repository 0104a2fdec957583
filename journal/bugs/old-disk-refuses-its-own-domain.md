# A host that returns with a much older disk refuses its own domain
Cause: down. State: gone with its feature.

**Found by.** An independent review of the operator's tools.
**How it showed.** A domain was shut down and started again. Its host later came back with its system disk as it had been before that. It took the old definition for another domain's, cleared its autostart, and did not boot the guest. `gangway vm reboot` started it elsewhere.
**What caused it.** Each start by hand begins a new life, with a new record. The host's note is of another life than the record, and lives have no order.
**What was tried.** The record and the note said when their life began. If the record's was later, and no backup had been accepted since, the host booted the store's definition. That worked, and was undone.
An independent tester showed two things that are worse than this refusal. A daemon that died as it caught up booted a second copy. And a definition that was known to be outdated was booted, on a base volume.
Both were mended, but the second only by refusing whenever the host may have run on without reporting, which a slow reboot is enough for.
**The test.** `tests/defects/down/old_disk_refuses_its_own_domain.py`
**How it ended.** Gangway no longer restarts domains.
