# `vm list` does not say that a domain has stopped while its source checks its disks
Cause: answers. State: fixed.

**Found by.** A [review of the tests](../review-of-the-tests-of-the-fast-tail.md). It was a known issue.
**How it showed.** A domain was destroyed or saved at its destination while the commit waited. The review saw it listed as running. We saw that for 3 s, and then `unknown` until the commit, with the advice to read a log that says nothing.
**What caused it.** The move's record keeps the domain listed. Its host said only that it could not confirm that it ran, although its libvirt had it as shut off.
**The fix.** The host says that the process has ended if libvirt agrees. As for any guest that stands still, that takes 3 s.
**The test.** `test_a_domain_that_stops_while_the_commit_waits_for_that_check_is_listed_as_stopped` in `tests/e2e/test_check_of_left_disks.py`
