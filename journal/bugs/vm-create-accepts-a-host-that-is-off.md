# `vm create` for a host that is off logs a reboot, and does not say where the guest is
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** It named one host, succeeded on another without a word, and logged a reboot of a guest that had never run.

**What caused it.** A named host was asked only for room. So the guest was given to the dead host, and then restarted.

**The fix.** It waits up to 10 s for that host to be live. Otherwise the guest is given to another host from the start, and the command says so. The review's script demands a refusal. That was tried, and [broke a promise](vm-create-refuses-a-host-that-is-off.md), so the test below replaces that script.

**The test.** `tests/e2e/test_safe.py::test_a_guest_for_a_host_that_is_off_is_created_on_another_and_the_command_says_so`
