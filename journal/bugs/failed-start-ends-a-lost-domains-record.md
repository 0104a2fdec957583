# A start that fails ends a lost domain's record
Cause: down. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** A restart failed on a host that had a definition of the domain. The domain then left `gangway vm list`, and nothing restarted it.
**What caused it.** The host asked libvirt whether the domain was active, and then whether it was still starting. The start failed between the two. So the host took the domain up as one that ran, and then reported that it had stopped.
**The fix.** It asks again whether the domain is active, once it has the state.
**The test.** `tests/defects/down/failed_start_ends_a_lost_domains_record.py`
**Later.** `failed_start_ends_a_lost_domains_record.py` was deleted with the feature that it tested.
