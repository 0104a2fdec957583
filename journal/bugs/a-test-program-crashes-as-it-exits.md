# A test program crashes as it exits
Cause: chance. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** On a busy machine, `Tracking.LeavesNothingBehindAndGivesHugePagesBack` passed and then died of a segmentation fault, a few times in a hundred.
**What caused it.** The test ends just as a pool's thread begins to hash. `exit` ran OpenSSL's clean-up, and that thread then took a lock that was gone.
The daemon leaves by `_Exit`, and was not affected.
**The fix.** A program that has pools tells OpenSSL not to clean up. Test programs also leave as the daemon does, since those threads use other statics too, such as the logger. It costs nothing.
**The test.** `tests/unit/base/pool_test.cc::ItsThreadsMayUseOpenSslWhileTheProcessExits`
