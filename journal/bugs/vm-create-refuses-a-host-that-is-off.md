# `vm create` no longer starts a guest elsewhere if its host is off
Cause: answers. State: fixed.

**Found by.** An independent check of the promises.
**How it showed.** The check of the promises named a host that had lost power, and the emulated guest was refused. Promise F4 is that it is started on another host.

**What caused it.** [The first fix for accepting such a host](vm-create-accepts-a-host-that-is-off.md) chose to refuse, as a review had suggested.

**The fix.** The guest is placed on another host at once, which keeps the promise and logs no reboot.

**The test.** `tests/e2e/test_safe.py::test_a_guest_for_a_host_that_is_off_is_created_on_another_and_the_command_says_so`
