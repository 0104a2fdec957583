# An instance that `confirm-off` returns can never be started
Cause: down. State: fixed.

**Found by.** An independent review of `67402373` on a real cloud.
**How it showed.** Its port had one binding, which was inactive.
**What caused it.** Nova's rollback deleted the active binding, and Neutron then activates no other.
**The fix.** The source's binding is activated first.
**The test.** `tests/defects/nova/returned_instance_can_never_be_started.py`
