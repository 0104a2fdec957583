# A stranded domain that is defined on a third host seems settled
Cause: doubled. State: fixed.

**Found by.** An independent check of the commands for lost hosts, before their release.
**How it showed.** The advice to settle it vanished. The verdict still named the lost source, which started a second copy when it returned.

**What caused it.** Any other host that listed the domain ended the report.

**The fix.** A keeper with a move file is reported until the verdict is changed, and the advice names the host that has the domain now.

**Test.** `test_a_domain_that_is_defined_on_a_third_host_must_still_be_settled` in `tests/e2e/test_domain_settling.py`.
