# A source whose daemon restarts after the handover never reads its disks again
Cause: disks. State: open.

**Found by.** An independent test of local disks.
**How it showed.** A write that no bitmap had seen went unreported, and its file became an ordinary `.old` copy.
**What caused it.** The digests of the chunks end with the daemon.
**Why it stays.** No fix was built; the report now [says that the check was skipped](restarted-source-claims-to-have-checked-the-disks.md). A saved root would do for raw files. A qcow2 image may differ in its free clusters, so it needs the whole table, 50 MB for 100 GB.
**The test.** `tests/defects/disks/restarted_source_never_checks_its_disks.py`
