# ThreadSanitizer's build crashes as it starts
Cause: chance. State: fixed.

**Found by.** The long checks of release 0.2.0.
**How it showed.** Under ThreadSanitizer, `gangwayd` ended with SIGSEGV before `main`. The release build was not affected.
**What caused it.** The fingerprint of a page is compiled for three kinds of CPU, and the loader calls a resolver to choose one. The compiler instruments that resolver, which runs before the sanitizer is set up.
**The fix.** That build has only the plain version. The release build's code is the same as before, but for its line numbers.
**The test.** `tools/sanitize thread build/tsan`
