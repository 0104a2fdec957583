# A harmless write is called a broken promise, and no pause is ever short again
Cause: memory. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A channel's reader caught up after the handover. The guest had arrived whole, but the ledger recorded a broken promise for good.
**What caused it.** The source's check compared the abandoned copy, whose QEMU still served its channels. After a pause that had read all memory, the check was left out, and the move still said `CHECKED`.
**The fix.** The check leaves out what tracking reports after the save. If pages differ and nothing has tracked them, as after a restart of the daemon, it says `SKIPPED`.
It is now made after every pause, which costs one more read of memory before the commit. A record that was made in error still has no command to clear it.
**The test.** `tests/integration/agent/writing_devices_test.cc::WritingDevices.BreakThePromiseOnlyByAWriteThatTrackingMisses`
