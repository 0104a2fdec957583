# A host with a hung disk and an `after_move` hook cannot be drained
Cause: vault. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `6297232` first describes it.
**How it showed.** Its `data_dir` was frozen. No domain had left after two minutes.
**What caused it.** Each move waited without a limit for the note that its hook is due, and the hook for that note's removal.
**The fix.** Both give up when the disk has hung for 10 s, as the vault does. The note then goes to `run_dir`. One that reaches the disk late makes the next daemon run the hook once more.
**The test.** `tests/defects/vault/hung_disk_and_a_hook_keep_domains_from_moving.py`
