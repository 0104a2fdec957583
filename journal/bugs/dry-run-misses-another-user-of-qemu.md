# A host whose QEMU is another user passes the dry run, and fails in the pause
Cause: disks. State: fixed.

**Found by.** An independent review of situations from the field.
**How it showed.** The doctor and the dry run passed. The drain stopped the guest three times, and left it.
**What caused it.** Nothing compared the users.
**The fix.** A domain whose files belong to its QEMU's user needs a host with that user. The destination checks that again before Prepare, which would take the files from the running guest.
**The test.** `tests/e2e/test_moved_disks.py::test_a_host_whose_qemu_is_another_user_gets_no_domain_with_a_disk`
