# A domain is lost if its destination forgets how far it had arrived
Cause: arrival. State: fixed.

**Found by.** An independent review of the fixes for a daemon's death in a domain's handover.
**How it showed.** The destination's daemon died between the handover and Finish, so libvirt ended the copy there, and `run_dir` was emptied. The source's intact copy was destroyed and undefined, no host had the domain, and the drain exited with 0.
While mending it, a developer found that a domain which had just been resumed stayed transient after the same two faults, while its source undefined it.
**What caused it.** Without a note of the arrival, the destination reported that the domain had run, and that its user had stopped it.
**The fix.** A daemon that misses the note writes it again, from what is left (`DomainReconciler::find_arrival`). A file beside libvirt's state says that Finish was never called (`FinishNote`), and the source's copy then runs on. A domain that is active is taken for the one that arrived, and is defined.
Otherwise it has died on arrival, and is booted. A destination never reports an arrival if it has neither the domain nor its definition, unless others have migrated it on.
**What it costs.** One file is removed and written in the pause, in `/run`. A domain that its user stops just after it has arrived, while the daemon is down and `run_dir` is emptied, is booted again.
**The test.** In `tests/defects/arrival`: `unfinished_arrival_is_lost_with_run_dir.py`, also with `unknown`, and `resumed_arrival_loses_its_definition.py`.
**Later.** `tests/e2e/test_domain_early_definition.py` has replaced `resumed_arrival_loses_its_definition.py`.
