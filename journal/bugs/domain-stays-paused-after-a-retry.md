# After a restart of libvirtd, a retry moves the domain as suspended
Cause: meanwhile. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** libvirtd died in the quiet stop. The next attempt moved the paused domain, which never ran again.
**What caused it.** The next order came before the failed resume was repeated, and overwrote the hold.
**The fix.** An instance that is held begins no move. It is resumed first.
**The test.** `tests/defects/meanwhile/domain_stays_paused_after_a_retry.py`
