# An aborted move deletes the TPM of the running guest
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `0cedb1b` first describes it.
**How it showed.** With `/var/lib/libvirt/swtpm` on shared storage, the first attempt of a drain failed, and the guest's TPM state was gone. Each retry made a new one and deleted it.
**What caused it.** The arriving copy is transient, and libvirt deletes such a domain's TPM when it ends. libvirt 9.0 does that after a cancelled migration even with `persistent_state='yes'`.
**The fix.** A source refuses a domain whose TPM is on a network file system, and the dry run says so. A destination refuses an offer whose TPM is its own directory, before libvirt hears of it. Only the second is tested, since the lab's storage is local.
It costs availability: such a domain must be stopped to leave its host. With Debian's swtpm 0.7 it could not move before either. With swtpm 0.8, libvirt alone could move it.
**The test.** `tests/e2e/test_domain_tpms.py::test_a_drain_leaves_a_shared_tpm_alone`
