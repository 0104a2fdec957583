# The checker crashes on the record of a drain that was cancelled
Cause: answers. State: fixed.

**Found by.** A run on separate machines that passed its deadline.
**What caused it.** `gangway drains report` exits with 3 for a drain that is not safe, so the lab threw the report away. With the report, the checker still took it for older than the cancellation, and made 222 false objections.
**The fix.** The lab keeps the report, and the checker knows who cancelled the drain. A record without a report gets a message.
**The test.** `test_a_cancelled_drain_keeps_its_report_although_that_says_not_safe`, and `test_the_checker_reads_a_cancelled_drain_and_names_a_missing_report`
