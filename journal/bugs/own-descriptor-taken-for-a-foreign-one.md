# Gangway's own descriptor is taken for another program's
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** `Evidence.AnAdoptedGuestHasIt` failed 9 times in 400 under load. A real guest would have been read in full in its pause, or refused.

**What caused it.** To make a `userfaultfd` in QEMU, the daemon lets QEMU's main thread make one and close it. It let the thread go as it *entered* `close()`. The inspection that follows could still see the descriptor.

**The fix.** The daemon holds the thread until `close()` has returned. That is one more stop of some microseconds.

**The test.** `tests/integration/guest/remote_userfaultfd_test.cc`, `HeldInjection.ReturnsOnlyWhenTheProcessHasClosedItsDescriptor`
