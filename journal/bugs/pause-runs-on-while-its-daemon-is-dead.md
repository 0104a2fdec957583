# A reported pause runs on while its daemon is dead
Cause: answers. State: fixed.

**Found by.** Reading, while [the report's pause](../serial-steps.md#the-pause-in-the-report) was corrected.
**How it showed.** A destination's daemon died just after it had resumed a guest. The reported pause included all the time until the next daemon began.
**What caused it.** A daemon notes a pause's end after the resume. The next one took a note without an end for a pause that still lasted, even if the guest ran. A source's daemon that died as it resumed an aborted move's guest had the same fault.
**The fix.** Neither libvirt nor QEMU tells when a domain was resumed. So the note also has the instant before the resume was asked for. A daemon that finds the domain running reports the pause up to that instant, with `pause_end_unseen`.
An emulated guest does tell, so its pause is exact.
**Its cost.** One more write to a tmpfs in each pause.
**The test.** `test_a_pause_whose_end_no_daemon_saw_is_reported_as_a_lower_bound`, and `Emulated.ALaterDaemonLearnsWhenTheGuestWasResumed`
