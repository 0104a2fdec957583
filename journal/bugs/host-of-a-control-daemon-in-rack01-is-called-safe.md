# The machine of a control host in `rack01` is called safe
Cause: safe. State: fixed.

**Found by.** An independent check of clients' records against the promises.
**How it showed.** A control host shared a machine of `r01`, and named its rack `rack01`. With another member off, a drain of that machine said "Safe to switch off".
**What caused it.** A shared boot id was ignored whenever the two racks' names differed.
**The fix.** It is ignored only if the control host names another known rack, or `outside`.
**The test.** `tests/defects/safe/host_of_a_control_daemon_in_rack01_is_called_safe.py`
