# A returned domain gets an old TPM, although its latest is back
Cause: boot. State: fixed.

**Found by.** A reading of the code.
**How it showed.** The lost destination had returned, and `vm settle` on the source still succeeded.
**What caused it.** A move's source always counted as the host that ran the guest last.
**The fix.** [One rule](../settled-state.md) goes by the destination's move file.
**The test.** `tests/defects/settle/returned_domain_is_settled_past_its_latest_tpm.py`
