# A shut-off domain with its memory in MB is called no domain
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** `--move-definitions` left it behind.
**What caused it.** The ledger wants whole pages, and libvirt rounds only at a start.
**The fix.** Its description rounds up.
**The test.** `tests/defects/answers/move_definitions_refuses_decimal_memory.py`
