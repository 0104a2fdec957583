# After a restore, `vm settle` gives a guest a blank TPM
Cause: boot. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** The store and the source were lost in the pause. After `store accept`, `vm settle` on the destination exited with 0, and the guest booted with a blank TPM.
**What caused it.** The move had defined the domain there, but had not yet brought its state. `settle_definition()` calls `require_state()` only on a host without a definition.
**The fix.** A destination refuses while its definition is still the move's own, and its state is missing or the guest never ran there.
**The test.** `tests/defects/settle/settle_after_a_restore_gives_a_blank_tpm.py`
