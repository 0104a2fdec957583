# After a restore, `vm settle` gives a transient domain the definition of an earlier move
Cause: boot. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** A transient domain got a disk after the backup. The store and the destination were lost in the pause of its next move. `vm settle` on the source asked for no `--disk`, ended the paused copy, and defined the domain without its disk. The event said "as it was at its last move".
**What caused it.** `Settlement::check_keeper()` does not ask which move has saved the definition. The current XML was only in the paused copy.
**The fix.** A source that is given a transient domain defines its paused copy before it ends that. It uses no saved definition.
**The test.** `tests/defects/settle/settle_after_a_restore_gives_an_earlier_moves_definition.py`
