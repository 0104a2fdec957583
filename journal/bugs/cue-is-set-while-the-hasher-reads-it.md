# A test sets a cue while the background hasher reads it
Cause: chance. State: fixed.

**Found by.** ThreadSanitizer.
**How it showed.** It reported a race on `Cues::before_read` in four tests of `CancelledMove`, so `make sanitize` failed. Without it, such a test could have called a function that was half assigned.
**What caused it.** Cues may be set between moves. But the background hasher reads a guest at any time, and each read looked at that cue.
**The fix.** A read looks at it only once the guest's first move has begun. It costs nothing.
**The test.** `tests/integration/agent/cancelled_move_test.cc`, under `tools/sanitize thread`
