# The dry run and the doctor pass a domain that the drain refuses
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Both exited with 0 for a sleeping domain, and for one that had arrived suspended.
**What caused it.** Only a move asked the source whether the domain could be moved.
**The fix.** The dry run asks each host the same question, afresh. Silence counts as a refusal. That costs one call of libvirt for each domain.
**The test.** `tests/e2e/test_domain_events.py::test_the_dry_run_and_the_doctor_name_the_domains_that_a_drain_refuses`
