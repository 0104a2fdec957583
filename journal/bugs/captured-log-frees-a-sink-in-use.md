# A test's log is freed while another thread writes to it
Cause: chance. State: fixed.

**Found by.** A developer, while looking for the cause of one crash of `agent_integration_test` with a corrupt heap.
**How it showed.** A test that begins captured logs while other threads log crashed in 4 runs of 10. That single crash was never reproduced, so this is only a likely cause of it.
**What caused it.** Each test replaced the logger's list of sinks, which has no lock. The agents of earlier tests run on, and a pool's thread that was logging then wrote into a sink that had been freed. The daemon sets its logger once, and was not affected.
**The fix.** The list is set once, to a sink that passes lines on under a lock. It costs nothing.
**The test.** `tests/unit/net/captured_log_test.cc::CapturedLog.MayBeginWhileAnotherThreadLogs`
