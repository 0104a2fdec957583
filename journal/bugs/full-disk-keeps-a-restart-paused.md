# A restart on a host with a nearly full disk waits there for ever
Cause: down. State: fixed.

**Found by.** An independent review of the fixes.
**How it showed.** A lost domain stayed paused in `booting` on a host with 200 KiB free, although another host had room.
**What caused it.** [The check for room](full-disk-orphans-an-arrival.md) came only after the domain had been started, when no other host is tried.
**The fix.** It also comes before the start, and fails that. It asks for 64 KiB to spare, and no longer 256.
**The test.** `tests/defects/down/full_disk_keeps_a_restart_paused.py`
**Later.** `full_disk_keeps_a_restart_paused.py` was deleted with the feature that it tested.
