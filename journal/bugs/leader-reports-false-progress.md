# A hostile leader keeps a drain open with false progress
Cause: hostile. State: partly fixed.

**Found by.** A developer, by reading.
**How it showed.** A leader was to take a replica from a host that was being drained. It copied nothing, and always said that its rack had just worked. After 170 s the drain had neither deposed it nor given up.
**What caused it.** The watchdog hears of work only through the leader: in `LastWork.ms_ago`, and in the shares that moves have left.
**The fix.** Reports no longer shield a leader for ever. It is [deposed](../deposing-a-leader.md) once a drain has had no result in the ledger for 2 minutes, and the time for its guests' memory at a quarter of the cap or 20 MB/s. A staging's result is a pass that ends.
The script's leader was deposed after 2 minutes, and the drain gave up after 4. The image still waited for that host, which answered the coordinator.
**The cost.** Honest work that is slower than that costs its racks an election. The wait doubles each time.
**What is left.** The drain does not give up after 2 minutes, so the script still fails. No fix can end that delay. Only a host knows its own work, and it can report that as a member too. One that lets a page pass each minute causes true progress, on which a drain never gives up. Revoke that host.
**The test.** `tests/defects/hostile/leader_reports_false_progress.py`, `OverdueClock.*`
