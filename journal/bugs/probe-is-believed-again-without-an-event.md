# A probe is believed again, and no event says so
Cause: down. State: fixed.

**Found by.** An independent review.
**How it showed.** By an independent review. The last `probe` event said that the probe was not believed, although it was again. A test that waits for the second event could fail by chance.
**What caused it.** A probe that says "on" of a silent host is believed again, but only the trial on a live host wrote the event.
**The fix.** Both write it.
**The test.** `tests/e2e/test_restart_unobserved.py::test_a_probe_that_was_wrong_is_believed_once_it_has_said_on_of_a_silent_host`
