# After a restore, `vm settle` takes the source's old TPM
Cause: boot. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The guest had run at its destination. `vm settle` on the source succeeded.
**What caused it.** A move's source always counted as the host that ran the guest last.
**The fix.** [One rule](../settled-state.md) demands evidence of that, or `--accept-state`.
**The test.** `tests/defects/settle/restored_source_is_settled_with_an_old_tpm.py`
