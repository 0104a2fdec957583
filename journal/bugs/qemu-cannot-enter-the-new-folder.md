# A domain moves to a host whose QEMU cannot enter its disk's folder
Cause: down. State: fixed.

**Found by.** An independent test of the clients and of local disks.
**How it showed.** A private folder let QEMU's user in by an ACL, or the destination had that folder for root only. `--move-definitions` exited with 0, and the domain could not start.
**What caused it.** libvirt gives a domain's files to QEMU's user, but not their folders. No need was about them.
**The fix.** The need `enter` lists the owners of each local file's folders. A destination applies the kernel's rules to the folders that it has, and to those that it would make. It does not try to enter them, since a dry run must judge folders that do not exist yet. Copying the ACL was no fix: QEMU's user may have another id there, and a folder that exists is not changed.
**What it cost.** Such a domain stays until the folder is made at a destination. A file's own ACL is not checked, which matters only if libvirt sets no owners.
**The test.** `tests/e2e/test_folders_of_local_files.py`
