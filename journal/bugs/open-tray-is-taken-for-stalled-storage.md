# An open tray is taken for stalled storage
Cause: answers. State: fixed.

**Found by.** An independent review of the moves of `67402373`.
**How it showed.** Each attempt aborted, and blamed the storage.
**What caused it.** QEMU refuses the probe's read, and does not count it.
**The fix.** Such a drive is not probed.
**The test.** `tests/defects/answers/open_tray_is_taken_for_stalled_storage.py`
