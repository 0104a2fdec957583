# A decoder reads a guest's pointer while it is being set
Cause: arrival. State: fixed.

**Found by.** ThreadSanitizer, in a drain of domains.
**How it showed.** Only as that report. No crash was seen.
**What caused it.** Pages arrive while the destination's QEMU is starting. The pool asks `GuestSink::has_failed()` after it has decoded each reply, and that read the pointer which `attach()` sets on the loop.
**The fix.** An atomic flag says that the pointer has been set.
**The test.** `tests/unit/move/early_pages_test.cc::EarlyPagesTest.AnyThreadMayAskForFailureWhileTheGuestIsAttached`, under ThreadSanitizer
