# The spare copy of a committed move stays for ever if `run_dir` is emptied
Cause: arrival. State: partly fixed.

**Found by.** An independent tester of the fixes for a daemon's death in a domain's handover.
**How it showed.** A move committed while its source's daemon was down, and `run_dir` was emptied there. The copy stayed paused, with its holder, and the rack was never safe.
**What caused it.** [The earlier fix](held-copy-is-lost-with-run-dir.md) took the domain's UUID and name from the record, and the ledger hides those from a host that the record no longer names.
**The fix.** The daemon takes the UUID from its own note, and the rest from libvirt.
**What is left.** If the guest has no record by then, the copy stays, latched, until `virsh destroy`. A daemon tells that from a wiped store by the id of the move, which was in `run_dir`. The store's note of a leftover might do; that has not been tried.
**The test.** `tests/defects/arrival/committed_spare_stays_without_run_dir.py`. For what is left, `spare_of_a_stopped_guest_stays_without_run_dir.py` beside it.
