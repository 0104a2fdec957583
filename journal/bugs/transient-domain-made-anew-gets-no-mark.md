# A transient domain that is made anew on a cut-off host is booted elsewhere on its old disk
Cause: boot. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** A host was cut off. Its transient domain was destroyed, and made anew with the same UUID on another disk. The host was switched off, and another booted the domain on the old disk.
**What caused it.** Once its QEMU had ended, a domain got [a mark](restart-boots-the-base-image.md) only if the file of its definition changed. A transient domain has no such file.
**The fix.** The host describes the domain that runs in the ended one's place, and marks the old disks if it differs from what the ledger has (`DomainWatcher::refresh`).
**Its cost.** A transient domain that is made anew from the same XML can differ too, by what libvirt has chosen for it. If its host is then lost before it could publish that, the restart waits, and names the mark.
**The test.** `tests/defects/boot/transient_domain_made_anew_gets_no_mark.py`
**Later.** `transient_domain_made_anew_gets_no_mark.py` was deleted with the feature that it tested.
