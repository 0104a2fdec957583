# A planted domain gets a departed domain's firmware variables and TPM
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** A domain with the name and the UUID of one that had left was moved or restarted there, and found both.
**What caused it.** libvirt finds them by name and UUID, and Gangway never deletes them, since they may be shared.
**The fix.** Before a domain comes from another host, what it would find on this host's own disk is moved to `/var/lib/libvirt/gangway/left`. On shared storage, its author must [show that it can reach them](domain-uses-storage-that-its-host-lacks.md).
It costs about 0.5 MB each time that a UEFI domain returns to a host. `gangway vm reboot` on another host no longer finds the state of an earlier stay there.
A host marks the directory of each domain's state as it marks shared storage, so state without the author's mark is not that domain's, even behind a link or on a mount of its own. On a file system that is not known to be local, the domain is refused.
**The test.** `tests/e2e/test_hostile_claims.py::test_a_domain_gets_neither_what_another_has_left_nor_any_size_that_it_names`. For a link, `tests/defects/hostile/domain_inherits_a_tpm_behind_a_link.py`.
