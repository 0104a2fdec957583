# A returned domain that is defined by hand gets a blank TPM
Cause: boot. State: fixed.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** A transient domain was returned to its source, and defined there from `vm definition`. `vm settle` exited with 0 without `--accept-state`, and the TPM had no state.
**What caused it.** `require_state()` passes a source for its note of the spare copy's state. Only `define_saved()` puts that back, and `change_own()` does not.
**The fix.** None yet.
**The fix.** The kept TPM is also put back for a definition that is there already.
**The test.** `tests/defects/settle/returned_domain_that_is_defined_by_hand_gets_a_blank_tpm.py`
