# An abort lets a suspended guest run for a moment
Cause: meanwhile. State: fixed.

**Found by.** A reading of libvirt's source.
**How it showed.** A domain was suspended in the last rounds, and the drain was cancelled. The guest was resumed once, and suspended again.
**What caused it.** At the end of a failed migration, libvirt resumes a guest that ran at Begin, whoever has paused it since.
**What was tried.** Closing the latch first. QEMU 7.2 refuses its dump during a migration, and libvirt resumes the guest as soon as that has failed.
Letting QEMU complete its save would keep the guest paused, but QEMU does not save a suspended domain twice. It could then not move until it had run.
**The later fix.** [Perform is no longer run](../no-stream.md). Confirm with the offline flag ends the job, and resumes nothing.
**The test.** `tests/defects/watch/abort_lets_a_suspended_guest_run.py`
