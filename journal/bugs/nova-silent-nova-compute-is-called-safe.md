# A host whose nova-compute is silent is called safe
Cause: safe. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** An instance then booted there.
**What caused it.** After two minutes the daemon forgot the host's names in Nova.
**The fix.** It keeps them. Only moves need a driver that calls.
**The test.** `tests/defects/nova/silent_nova_compute_is_called_safe.py`
