# A returned domain lacks what was changed on its lost destination
Cause: boot. State: open.

**Found by.** A reading of the code.
**How it showed.** The guest ran at its destination, which was lost before the commit. It boots at its source with the TPM, the variables and the definition of its handover.
**What caused it.** All later ones are only on a host that is off.
**What was tried.** Nothing can fetch them. [A refusal](../settled-state.md) would only ask again what `confirm-off` has answered. If the host is back before the disks are named, `vm settle` refuses the older state. If it comes later, it keeps a copy.
**The test.** `tests/defects/settle/returned_domain_has_the_tpm_of_its_handover.py`
