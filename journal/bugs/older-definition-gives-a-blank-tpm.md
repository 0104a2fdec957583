# An older definition gives a settled domain a blank TPM
Cause: boot. State: fixed.

**Found by.** A reading of `vm settle`.
**How it showed.** A third host had an older definition, and no state of its TPM. `vm settle` on it exited with 0, and libvirt made a blank TPM.
**What caused it.** Any definition counted as the administrator's word that the guest can do without its state.
**The fix.** [No definition counts as consent](../settled-state.md).
**The test.** `tests/defects/settle/settled_domain_gets_an_old_tpm.py`
