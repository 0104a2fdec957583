# After a backup is accepted, a later move that fails leaves its guest frozen
Cause: down. State: fixed.

**Found by.** An independent review of the last fixes to the control hosts.
**How it showed.** The accepted store had other hosts than the lost one. In a later drain a destination lost power before the commit, and the guest stayed paused at its healthy source.
**What caused it.** The return to a source waited for the missing hosts, whenever the move had begun.
**The fix.** Only a move of the backup itself waits.
**The test.** `tests/defects/down/later_move_waits_for_a_backups_hosts.py`
