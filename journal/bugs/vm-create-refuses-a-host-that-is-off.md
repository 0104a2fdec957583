# `vm create` no longer starts a guest elsewhere if its host is off
Cause: answers. State: open.

**How it showed.** The check of the promises named a host that had lost power, and the emulated guest was refused. Promise F4 is that it is started on another host.
**What caused it.** [The fix for accepting such a host](vm-create-accepts-a-host-that-is-off.md) chose to refuse, as a review had asked. The two demands conflict.
**What was tried.** Nothing. Placing the guest elsewhere at once would keep the promise, and would log no reboot of a guest that never ran.
**The test.** `tests/defects/answers/vm_create_refuses_a_host_that_is_off.py`
