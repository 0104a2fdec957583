# A hook that libvirtd has never loaded lets a moved domain start twice
Cause: doubled. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** A daemon died between writing the hook and reloading libvirtd. Much later, `virsh start` passed a move file.
**What caused it.** Only the daemon's memory said that a reload was owed.
**The fix.** libvirtd leaves a receipt with its process when it runs the hook as it starts or reloads. No move begins without one of the running libvirtd.
**The test.** `tests/defects/sight/unloaded_hook_lets_a_moved_domain_start_twice.py`
