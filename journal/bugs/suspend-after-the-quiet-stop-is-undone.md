# A `virsh suspend` just after the quiet stop is undone
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** With no fault, a domain was suspended in the milliseconds after its move's quiet stop had ended. Gangway resumed it, and it arrived running.
**What caused it.** Any pause after that stop was taken for a failure of libvirt's to resume the domain.
**The fix.** The stop's own pause has the reason `migration`. One with the reason `user` is left alone, and the domain moves suspended.
**The test.** `tests/defects/meanwhile/suspend_after_the_quiet_stop_is_undone.py`
