# The spare copy of a committed move stays for ever if `run_dir` is emptied
Cause: arrival. State: fixed.

**Found by.** An independent tester of the fixes for a daemon's death in a domain's handover.
**How it showed.** A move committed while its source's daemon was down, and `run_dir` was emptied there. The copy stayed paused, with its holder, and the rack was never safe.
**What caused it.** [The earlier fix](held-copy-is-lost-with-run-dir.md) took the domain's UUID and name from the record, and the ledger hides those from a host that the record no longer names.
**The fix.** The daemon takes the UUID from its own note, and the rest from libvirt. If the guest has no record at all by then, the copy still stays, latched, until `virsh destroy`: an empty store cannot say that it is a spare.
**The test.** `tests/defects/arrival/committed_spare_stays_without_run_dir.py`
