# An instance starts on a host that was called safe
Cause: safe. State: fixed.

**Found by.** Reading the code.
**How it showed.** The scheduler chose a host, the drain ended, and the claim in Placement came afterwards.
**What caused it.** Only Placement and libvirt were asked, and neither has such a choice.
**The fix.** The host [refuses every arrival](../nova.md) while it is cordoned.
**The test.** `tests/defects/nova/chosen_host_is_called_safe.py`, and `test_a_cordoned_host_takes_no_instance`
