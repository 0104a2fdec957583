# `--ran` drops the hold of a rack whose reboot is scheduled
Cause: safe. State: open.

**Found by.** An independent review of `fdaebf85`.
**How it showed.** A roll that was repeated with `--ran r01` said that a host was about to go down. `uncordon r01 --return` brought a guest back all the same, and the reboot killed it.
**What caused it.** `note_shutdowns()` runs once, as a client reports its command's end. `--ran` skips it, and `why_hosts_are_not_back()` sees the shutdown but does not store it.
By reading, a shutdown is also missed if the host does not answer at that moment, or if it is already in a new boot.
**The fix.** None yet.
**The test.** `tests/defects/safe/ran_drops_the_hold_of_a_scheduled_reboot.py`
