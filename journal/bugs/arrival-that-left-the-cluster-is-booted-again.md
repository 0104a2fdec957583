# An arrived domain that was migrated out of the cluster is booted again
Cause: doubled. State: fixed.

**Found by.** An independent review of the last fixes for domains.
**How it showed.** The destination's daemon died after the resume, `virsh migrate` took the domain to another libvirt, and `run_dir` was emptied. The next daemon reported a death on arrival.
**What caused it.** The only sign of the migration was in `run_dir`, and a new fix rebuilds the arrival without that folder.
**The fix.** The hook also notes the migration beside libvirt's state.
**The test.** `tests/defects/doubled/arrival_that_left_the_cluster_is_booted_again.py`
