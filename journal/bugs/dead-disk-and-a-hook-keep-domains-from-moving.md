# A host with a dead `data_dir` and an `after_move` hook cannot be drained
Cause: vault. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** The disk died, and the host was drained. Every move of its domain was aborted with an I/O error, and the domain ran on where it was. Without the hook it moved.
**What caused it.** A move begins by noting in `data_dir` that the hook is due.
**The fix.** If `data_dir` refuses the note, it goes to `run_dir`, with a warning. There it outlasts the daemon, but not a reboot of the host.
**The test.** `tests/defects/vault/dead_disk_and_a_hook_keep_domains_from_moving.py`
