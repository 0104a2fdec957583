# A guest's channel is dead after a move
Cause: memory. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A guest whose `pty` channel had a slow reader arrived, and never sent another line. The only sign was a warning about repaired pages.
**What caused it.** The destination's QEMU completed the waiting buffers as it loaded. Gangway took that for damage and put the old pages back, but the device had gone on.
**The fix.** Pages are repaired before the load. A change after it aborts the move as `DEVICE_WROTE`, and the sixth such abort refuses the guest, with the remedy. So such a guest can no longer move while its reader is behind.
That alone was not enough. QEMU 7.2 often tries to empty the channel too early, writes nothing, and leaves it hanging, under `virsh migrate` too (1 of 3 moves). Retries found just that case, so the source also looks for a waiting buffer in the state.
The page that a move under KVM had repaired holds KVM's wall clock, of which KVM keeps nothing. It alone is put back. A destination that cannot track, or whose QEMU has a second way into its memory, reads all of it twice in the pause.
**The test.** `tests/defects/memory/repair_undoes_qemus_writes_and_hangs_a_channel.py`, and `tests/integration/agent/writing_devices_test.cc::WritingDevices.AbortTheMoveIfTheyWriteAsTheyAreLoaded`
