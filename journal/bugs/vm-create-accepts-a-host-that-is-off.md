# `vm create` accepts a host that is off
Cause: answers. State: fixed.

**How it showed.** It succeeded on another host, and logged a reboot of a guest that had never run.

**What caused it.** A named host was asked only for room.

**The fix.** It waits up to 10 s for that host to be live, and is then refused. This departs from promise F4 of the list, by which the guest starts on another host. The review asked for the refusal, and both cannot hold. The check of the promises will go on naming F4.

**The test.** `tests/e2e/test_safe.py::test_no_guest_is_created_on_a_host_that_is_off`
