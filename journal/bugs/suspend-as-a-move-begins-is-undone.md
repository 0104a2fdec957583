# `virsh suspend` is undone as a move begins
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** With no fault, a suspend in the first milliseconds of a move succeeded, and the guest arrived running.
**What caused it.** The source opens a brief job to read the domain's offer. It ended that job with Confirm, by which libvirt resumes any domain that ran at Begin.
**The fix.** A job in which nothing was done ends with its connection, which resumes nothing. The source then waits a few milliseconds for libvirt to end it, outside any pause.
**The test.** `tests/defects/meanwhile/suspend_as_a_move_begins_is_undone.py`
