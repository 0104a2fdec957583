# A probe that has once been wrong leaves a dead host's guests listed as running
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2546386` first describes it.
**How it showed.** By reading. The probe had called a live host off. That host fell silent, the probe was mended, and the host died. Its guests stayed `running`, with no reason.
**What caused it.** Only a trial on a live host ended the doubt, and only the log spoke of it.
**The fix.** Any "on" for that host ends it. While an "off" is not believed, `gangway vm list` says why, and names `confirm-off`. A probe that is mended only after the host has died says what it said before, so that still takes `confirm-off`.
**The test.** `tests/e2e/test_restart_unobserved.py::test_a_probe_that_was_wrong_is_believed_once_it_has_said_on_of_a_silent_host`
