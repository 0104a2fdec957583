# A hostile leader keeps a drain open with false progress
Cause: hostile. State: open.

**Found by.** A developer, by reading.
**How it showed.** A leader was to take a replica from a host that was being drained. It copied nothing, and always said that its rack had just worked. After 170 s the drain had neither deposed it nor given up.
**What caused it.** The watchdog hears of work only through the leader: in `LastWork.ms_ago`, and in the shares that moves have left.
**What was tried.** [Deposing](../deposing-a-leader.md) catches a leader that claims no work, as in the script's control. Nothing was tried against this one.
**The fix.** Hosts could sign those figures, as they sign [their lists of domains](leader-forges-a-neighbours-list.md), which changes the protocol.
That would end lies about others, but no fix can end the delay. Only a host knows its own work. And a leader that lets one page pass a minute causes true progress, on which a drain never gives up. Revoke that host.
**The test.** `tests/defects/hostile/leader_reports_false_progress.py`
