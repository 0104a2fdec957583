# The spare copy of a committed move stays for ever if `run_dir` is emptied
Cause: arrival. State: fixed.

**Found by.** An independent review of the fixes for a daemon's death in a domain's handover.
**How it showed.** A move committed while its source's daemon was down, and `run_dir` was emptied there. The copy stayed paused, with its holder, and the rack was never safe.
**What caused it.** [The earlier fix](held-copy-is-lost-with-run-dir.md) took the domain's UUID and name from the record, and the ledger hides those from a host that the record no longer names.
**The fix.** The daemon takes the UUID from its own note, and the rest from libvirt.
If the guest has no record by then, a daemon tells that from a wiped store by the id of the move, which was in `run_dir` alone. It is now also in the hold's copy beside libvirt's state, and the daemon looks for a held copy even without a record.
**What it costs.** A source reads one more small file for each hold.
**The test.** `tests/defects/arrival/committed_spare_stays_without_run_dir.py`, and `spare_of_a_stopped_guest_stays_without_run_dir.py` beside it.
