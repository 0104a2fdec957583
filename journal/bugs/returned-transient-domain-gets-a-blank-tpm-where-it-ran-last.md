# A returned transient domain gets a blank TPM on the host that ran it last
Cause: boot. State: fixed.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** The guest ran at its destination, both ends lost power before the commit, and the destination returned. `vm settle` on it, as `vm list` advised, exited with 0 without `--accept-state`. The TPM's latest state had then been set aside, which only the daemon's log said.
**What caused it.** `define_saved()` passes the host because it has the state, and then calls `set_left_state_aside()`, since another host saved the definition.
**The fix.** None yet.
**The fix.** A move's destination sets nothing aside as it is settled. Its arrival has done that.
**The test.** `tests/defects/settle/returned_transient_domain_gets_a_blank_tpm_where_it_ran_last.py`
