# Memory that changes at the destination after its check goes unnoticed
Cause: memory. State: open.

**Found by.** A reading of the code.
**How it showed.** A byte was written between the handover and the resume, under `--verify full`. The drain reported nothing.
**What caused it.** Nothing reads the memory again.
**What was tried.** `--verify full` moves the last reading into the pause. Any further reading leaves the same gap behind it, and after the resume such a write looks like the guest's own. So no fix is possible.
**The test.** `tests/defects/bytes/memory_changes_at_the_destination_after_its_check.py`
