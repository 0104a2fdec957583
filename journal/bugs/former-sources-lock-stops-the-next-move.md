# A former source's lock keeps a guest from moving on
Cause: stalls. State: open.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** A source's libvirtd died at a handover, the move committed, and that host's daemon was restarted. The dry run for the guest's new host passed. Its drain, to a third host, failed with "unable to lock" until it gave up.
**What caused it.** The source holds libvirt's lock on the disks until its copy has ended. [Without the label](moved-domain-keeps-a-label.md), each Prepare needs that lock.
**The test.** `tests/defects/disks/former_sources_lock_stops_the_next_move.py`
