# A command waits for minutes on a coordinator that is stopped
Cause: stalls. State: fixed.

**Found by.** It was left over from [an earlier fix](command-waits-for-a-coordinator-that-has-lost-power.md).
**How it showed.** `gangway doctor --trial` waited for up to 15 minutes, although another host had taken over.
**What caused it.** The kernel answers keepalives for a stopped daemon.
**The fix.** During a long wait the command makes a handshake every 20 s, and turns to the next host if one takes 10 s.
**The test.** `tests/e2e/test_unfit_coordinator.py`
