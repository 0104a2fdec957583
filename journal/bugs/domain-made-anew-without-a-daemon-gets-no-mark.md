# A domain that is made anew while its cut-off host's daemon is down is booted elsewhere on its old disk
Cause: boot. State: fixed.

**Found by.** A developer, by reading, while mending [its sibling](transient-domain-made-anew-gets-no-mark.md).
**How it showed.** A host was cut off, and its daemon was down. Its transient domain was destroyed, and made anew on another disk. The daemon returned, but left no mark. The host was switched off, and another booted the domain on the old disk.
**What caused it.** A daemon compared only the domains whose QEMU it had adopted. It did not know the old disks either, and could not ask the store.
**The fix.** The digest and the disks of what the ledger has are kept in `run_dir`. Until it reaches the store, a daemon compares every domain that runs in an ended one's place with that, and marks the old disks if it differs (`ChangeMarks::look_for_successors`). The mark goes once the ledger has answered.
**Its cost.** One small, unsynced file for each domain. The first look is 0.5 s after the daemon's start, and the next ones are 5 s apart. If the daemon does not return, or `run_dir` has been emptied, [there is still no mark](restart-boots-the-base-image.md).
**The test.** `tests/defects/boot/domain_made_anew_without_a_daemon_gets_no_mark.py`
**Later.** `domain_made_anew_without_a_daemon_gets_no_mark.py` was deleted with the feature that it tested.
