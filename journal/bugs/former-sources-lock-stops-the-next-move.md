# A former source's lock keeps a guest from moving on
Cause: stalls. State: fixed.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** A source's libvirtd died at a handover, the move committed, and that host's daemon was restarted. The dry run for the guest's new host passed. Its drain, to a third host, failed with "unable to lock" until it gave up.
**What caused it.** The source holds libvirt's lock on the disks until its copy has ended. [Without the label](moved-domain-keeps-a-label.md), each Prepare needs that lock.
**The fix.** The lock was meant to lapse 20 s after libvirtd had gone, but each retry began that time anew. It is now held only while that libvirtd runs, and no read-only mount guards the file. So one that hangs stops no move either.
**The test.** `tests/e2e/test_owners_in_prepare.py`, and `tests/defects/disks/former_sources_lock_stops_the_next_move.py`
