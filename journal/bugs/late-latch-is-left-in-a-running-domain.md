# A latch that libvirtd begins too late stays in a domain that runs on
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** libvirtd hung as the pipe of [the latch](held-copy-is-resumed-while-its-daemon-is-down.md) was passed, and the move was aborted. The guest ran on with that pipe, so Gangway would have taken its next `virsh suspend` for a move's pause.
**What caused it.** The cancellation saw no pipe yet, and so opened nothing.
**The fix.** After an unanswered call it first waits for that call, or for the end of its connection. It costs nothing, since the resume needs libvirtd too.
**The test.** `tests/e2e/test_latch.py::test_a_latch_that_libvirtd_begins_too_late_is_not_left_behind`
