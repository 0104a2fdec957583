# `vm settle --all` undefines a domain's only definition
Cause: deleting. State: fixed.

**Found by.** An independent review of `vm settle` and of the recovery from a lost host or store.
**How it showed.** The store was lost as a move began, and the domain was taken away with a plain `virsh migrate --live`. After the restore, `vm settle --all` exited with 0, and the source undefined the domain. It ran on as a transient one, and only the source's kept copy had its definition.
**What caused it.** `keep_as_it_is()` asks for a definition only if the saved domain is persistent. `--all` never reads that, and a backup from before the move lacks it.
**The fix.** If an end of the move is about to undefine the domain, the keeper is asked whether it has a definition. That holds with and without `--all`.
**The test.** `tests/defects/settle/settle_all_undefines_the_only_definition.py`
