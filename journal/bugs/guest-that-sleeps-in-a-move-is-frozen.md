# A guest that goes to sleep during its move is frozen
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The move hung. After a cancel QEMU stayed in `finish-migrate`, while libvirt said `running`.
**What caused it.** The state was checked only when the move began, and a job was cancelled only by closing its socket.
**The fix.** The state is watched for as long as a job lasts. A Perform that outlives its stream by a second is aborted.
**The test.** `tests/e2e/test_domain_events.py::test_the_dry_run_and_the_doctor_name_the_domains_that_a_drain_refuses`
