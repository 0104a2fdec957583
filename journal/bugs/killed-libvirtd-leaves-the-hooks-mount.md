# A libvirtd that is killed as it ends a spare copy leaves a disk read-only on its host
Cause: arrival. State: fixed.

**Found by.** An independent review of the changes to moves since 0.2.0, from reading.
**How it showed.** Only with the hook called by hand, since the lab gives each libvirtd new mounts. After `stopped` and no `release`, the file stayed read-only until that domain next started there.
**What caused it.** libvirt removes a domain's status before it runs `release`, so the next libvirtd runs no hook for it.
**The fix.** The hook removes all of its mounts when libvirtd starts.
**The test.** `tests/e2e/test_owners_in_prepare.py::test_the_next_libvirtd_removes_a_mount_that_the_hook_has_left`
