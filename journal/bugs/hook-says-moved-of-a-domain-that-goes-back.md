# `after_move` says `moved` of a domain that then goes back to its source
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2546386` first describes it.
**How it showed.** The source's daemon restarted between a handover and the arrival. The hook said `moved`, and the domain then ran on at its source.
**What caused it.** The hook waited only for the handover, which is undone if the domain never runs at its destination.
**The fix.** It waits for the arrival too.
**The test.** `tests/e2e/test_domain_hooks.py::test_the_second_hook_does_not_say_moved_of_a_domain_that_goes_back`
