# The check of the hook kills a libvirtd that is starting
Cause: stalls. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** libvirtd was dead after 2 of 36 boots of the lab's hosts, which start both daemons together. The script holds a restarting libvirtd in that moment, and sees the signal arrive.
**What caused it.** `put_start_hook_in_force()` sends SIGHUP at once to any libvirtd that has left no receipt, which is so for every one that is starting. libvirtd locks its pid file before it catches that signal. The check runs every 5 s.
**The fix.** No signal is sent until the process status shows a handler for it.
**The test.** `tests/defects/sight/check_of_the_hook_kills_a_starting_libvirtd.py`
