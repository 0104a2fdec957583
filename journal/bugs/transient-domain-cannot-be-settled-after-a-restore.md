# After a restore, `vm settle` refuses a transient domain, and advises itself
Cause: paused. State: fixed.

**Found by.** An independent review of backups, restores and upgrades.
**How it showed.** The store and the destination were lost in the pause of a transient domain, and the backup was from before its move. `vm settle` on the source answered "no longer has its definition", and advised the same command. The guest stayed paused.
**What caused it.** Only the saved definition can settle a transient domain, although the paused copy has its XML.
**The fix.** [The source defines its paused copy](settle-after-a-restore-gives-an-earlier-moves-definition.md).
**The test.** `tests/defects/settle/transient_domain_cannot_be_settled_after_a_restore.py`
