# After a start that has failed, the guard lets anybody start the domain
Cause: doubled. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2546386` first describes it.
**How it showed.** A host failed to restart a domain, which could then be tried elsewhere. `virsh start` on the first host was not refused.
**What caused it.** The permit for Gangway's own start was never withdrawn.
**The fix.** It is withdrawn before the failure is reported. So whoever mends the cause waits for Gangway's next try, for up to 32 s.
**The test.** `tests/e2e/test_restart_unobserved.py::test_a_start_that_fails_leaves_no_permit`
