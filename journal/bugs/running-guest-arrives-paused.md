# A running guest arrives paused
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A guest with virtio-mem, or a nearly empty one, stood still through its last rounds and stayed paused at its destination.
**What caused it.** The rest of QEMU's stream fitted in the socket, so QEMU stopped the guest by itself. That was taken for a suspend.
**The fix.** Whether the guest was running is read from the state that QEMU saves. An early stop cancels the job, and that domain's next Perform begins only when the pause is wanted.
With virtio-mem it always does. Such a move takes one pass of QEMU's longer.
**The test.** `tests/e2e/test_domain_events.py::test_a_guest_whose_memory_qemu_skips_runs_through_its_last_rounds`
