# `virsh migrate-setspeed` freezes a moving guest for 20 s
Cause: paused. State: fixed.

**Found by.** An independent review of the last rounds.
**How it showed.** With QEMU 7.2, that command came in the last rounds. The guest stood still for 20 s, with a limit of 3 s. The drain's summary gave 426 ms as its longest pause. QEMU 10 was not affected.
**What caused it.** The command lifts the rate limit that parks QEMU. By reading, `Parking::unpark()` then lets QEMU go on to its save, and waits for its monitor while nobody reads the stream.
**The fix.** `unpark()` stops reading once the guest has stopped, and lifts the limit on another thread while the stream is read.
**The later fix.** [Perform is no longer run](../no-stream.md), so QEMU has no migration whose speed could be set.
**The test.** None is left to make.
