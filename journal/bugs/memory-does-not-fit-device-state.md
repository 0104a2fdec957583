# A guest resumes with memory that is older or newer than its device state
Cause: memory. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The reader of a virtio channel caught up during the pause, and the guest lost all 128 buffers. In the other order, the destination's QEMU refused the state.
**What caused it.** A paused QEMU serves its channels. Memory was read while QEMU saved its devices, in no fixed order.
**The fix.** A second scan would miss a write between QEMU's save and the first scan, since QEMU may stop and save by itself. So QEMU is held instead: it has its main lock until it has written
its stream's last byte, and the socket is made smaller than the device state. The memory is sent meanwhile. A count of bytes proves in each pause that QEMU was held. No switchover is cancelled for it.
The stream of a nearly empty guest can be over before the socket is made smaller. That first aborted every such move, and now only that of a domain with a channel.
The pause is now the sum of the save and the memory's work, and not the longer of them. QEMU's later rounds go through a socket of 24 KB. For a small Linux guest on a loaded machine, the root was sent after 38 ms and not 23 (medians of 16 moves).
**The test.** `tests/e2e/test_domain_memory.py::test_qemu_is_held_until_the_memory_has_been_sent`, and `tests/integration/agent/writing_devices_test.cc::WritingDevices.AreSavedOnlyOnceAllMemoryHasBeenSent`
