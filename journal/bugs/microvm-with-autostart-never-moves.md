# A microvm with autostart never moves
Cause: answers. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** Each attempt failed with "No PCI buses available".
**What caused it.** libvirt gave its placeholder the default devices.
**The fix.** The placeholder declines them.
**The test.** `tests/defects/answers/microvm_with_autostart_never_moves.py`
