# A domain boots with a new TPM after a failed restart, or after it died on arrival
Cause: boot. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `0cedb1b` first describes it.
**How it showed.** A restart elsewhere failed once on the dead host's lock. The second start succeeded, with a TPM that had other keys. So did the reboot of a domain whose QEMU died as it was resumed at its destination.
**What caused it.** Both domains are transient until they are defined, and libvirt deletes the TPM of a transient domain that ends or fails to start. That was the only copy.
**The fix.** They are started with `persistent_state='yes'`; the definition stays as it was. It costs this: a domain that is meant to be transient leaves its TPM's state behind when it stops, and so may an aborted arrival.
**The test.** `tests/e2e/test_domain_tpms.py::test_a_restart_that_fails_at_first_keeps_a_shared_tpm`, and `::test_a_domain_that_dies_as_it_arrives_is_rebooted_with_its_tpm`
