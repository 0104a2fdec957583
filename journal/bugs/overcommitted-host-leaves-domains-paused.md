# An overcommitted host reboots, and some domains stay paused
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Three domains of 400 MiB ran on a host of 1 GiB. After a reboot one stayed paused and `booting`.
**What caused it.** The host checked its room after it had started the domain, and tried again without end.
**The fix.** The coordinator checks the room of any other host beforehand, and a host does not check it for a domain that it has booted.
**The test.** `tests/e2e/test_restart_gate.py::test_a_rebooted_host_starts_all_that_it_still_had_although_another_is_silent`
