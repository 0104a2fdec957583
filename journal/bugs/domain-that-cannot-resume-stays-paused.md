# A domain that cannot resume at its destination stays paused on both hosts
Cause: arrival. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A lock on a disk made each resume at the destination fail. The domain was listed as running, and never ran again.
**What caused it.** The destination only repeated the resume, and nothing could tell that the domain had not run.
**The fix.** If the first resume is refused, and QEMU then still answers and is still paused, the destination ends its copy and reports that it never ran. The source's copy runs on.
The drain avoids a host that has failed twice in a row. [A daemon that has restarted](restarted-destination-cannot-send-a-domain-back.md) does the same.
**The test.** `tests/e2e/test_domain_arrivals.py::test_a_domain_that_its_destination_cannot_resume_runs_on_at_its_source`
