# QEMU's user reads any file through a moved definition
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** It put a link in the place of a domain's variables. The target's content arrived in a file that it could read.
**What caused it.** The source read variables and a TPM's files by their names.
**The fix.** They are read with `read_guarded()`, in a live move too, and no mark is made behind such a link.
**The test.** `tests/defects/guards/qemus_user_reads_any_file_through_a_moved_definition.py`, and `GuardedFile` in `tests/unit/base`
