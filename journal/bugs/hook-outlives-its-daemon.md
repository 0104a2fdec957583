# A `before_move` hook outlives its daemon, and acts after the last `after_move`
Cause: meanwhile. State: fixed.

**Found by.** An independent review of the fixes for a daemon's death in a domain's handover.
**How it showed.** The daemon was restarted while a slow hook ran. The next daemon ran `after_move`, moved the domain and called the host safe. The first hook then took the guest out of service, for good.
**What caused it.** [Another fix](command-succeeds-on-the-spare-copy.md) gave the unit `KillMode=process`. Until then systemd had killed the hook with the daemon.
**The fix.** A shell in the hook's process group reads a pipe from the daemon, and kills the group if that closes before the hook has ended. It is there before the hook starts, and needs no systemd.
**What it costs.** One more process for each hook. A process that left the hook's group was not killed, until [a later fix](step-of-a-hook-outlives-the-daemon.md).
**The test.** `tests/defects/meanwhile/hook_outlives_its_daemon.py`
