# The source of a move deletes its TPM's state, and keeps no copy
Cause: deleting. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5f7d5ad` first describes it.
**How it showed.** After a drain the source had nothing left of the TPM. Gangway does not sync the destination's state, so a loss of power there could have taken the only one.
**What caused it.** The source now undefines the domain in the step that ends its copy, and libvirt then deletes the state. Before that change it was kept.
**The fix.** The state goes into the copy of the definition, which only root can read. That costs one more sync and some kilobytes for each move of such a domain, and its keys stay on each host that it has left.
**The test.** `tests/e2e/test_domain_changes.py::test_a_source_keeps_a_copy_of_the_tpm_that_libvirt_deletes`
