# After a restore, a third host gets the definition of an earlier move
Cause: boot. State: open.

**Found by.** An independent review of the changes up to `1fa12622`.
**How it showed.** A domain got a disk after the backup. The store and the destination were lost in its next move. `vm settle` on a third host exited with 0, with no warning. The domain had no disk there, and the source undefined the current definition.
**What caused it.** `check_keeper()` takes the backup's saved definition for this move's, unless the keeper has its own. It does not ask the source, which answers.
**The fix.** None yet.
**The test.** `tests/defects/settle/third_host_gets_an_earlier_moves_definition.py`
