# The state that --accept-state accepts is set aside
Cause: boot. State: open.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** A host had a TPM's state, and no definition. `vm settle` named that state, and offered `--accept-state` if the guest could do with it. With that option it exited with 0, and the state was no longer in its place.
**What caused it.** `define_saved()` calls `set_left_state_aside()` whatever the request says.
**The fix.** None yet.
**The test.** `tests/defects/settle/accepted_state_is_set_aside.py`
