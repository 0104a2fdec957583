# The state that --accept-state accepts is set aside
Cause: boot. State: fixed.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** A host had a TPM's state, and no definition. `vm settle` named that state, and offered `--accept-state` if the guest could do with it. With that option it exited with 0, and the state was no longer in its place.
**What caused it.** `define_saved()` calls `set_left_state_aside()` whatever the request says.
**The fix.** None yet.
**The fix.** The refusal offers only blank state there. What a host without a definition has may be another domain's, whose UUID the source has claimed, so it is still set aside.
**The test.** `tests/defects/settle/accepted_state_is_set_aside.py`
