# A `virsh suspend` in the quiet stop succeeds, and is lost
Cause: meanwhile. State: fixed.

**Found by.** An independent record of domains under load and faults.
**How it showed.** The command succeeded seconds before the pause, and the guest arrived running.
**What caused it.** The stop was a suspend in a migration's job. libvirt lets a second suspend through that job, finds the guest paused, and does nothing.
**The fix.** The stop is now [one job of libvirt's](../watch.md#the-quiet-stop), for whose end a suspend waits.
**The test.** `tests/defects/watch/suspend_in_the_quiet_stop_is_lost.py`
