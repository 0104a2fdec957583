# A daemon that is restarted while its host is cut off marks the wrong disks
Cause: boot. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** A disk was pivoted to another directory while the daemon was away. The next daemon marked only the new file, or nothing if the domain was transient. Another host later booted the old file.
**What caused it.** [That daemon](restarted-daemon-marks-no-change.md) took the domain's present disks and definition for the published ones.
**The fix.** It reads those from the file that the earlier daemon has left in `run_dir`, and marks both the old and the new disks. There is no cost.
**The test.** `tests/defects/boot/restarted_daemon_marks_the_new_disks.py`, also with `transient`
**Later.** `restarted_daemon_marks_the_new_disks.py` was deleted with the feature that it tested.
