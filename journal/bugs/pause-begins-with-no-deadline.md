# A domain's pause can begin with no deadline
Cause: paused. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A domain stood still for the whole 21 s of a fault elsewhere, under a limit of 1 s.
**What caused it.** QEMU stopped the guest by itself during a round that could not be sent. The deadline was armed only after that round.
**The fix.** The stream is looked at during such a round. At the pause's deadline the guest is resumed, and the move aborted.
**The test.** `tests/e2e/test_domain_events.py::test_a_pause_that_qemu_begins_while_a_round_is_stuck_is_ended`
