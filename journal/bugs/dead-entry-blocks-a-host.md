# libvirt's dead entry of an arrival blocks a host for good
Cause: stalls. State: fixed.

**Found by.** A check of 0.2.0 saw it once, and an independent review found its cause.
**How it showed.** The host listed a paused domain with no QEMU, and was never safe.
**What caused it.** libvirtd died between writing the status and starting QEMU. The next one keeps that entry's job, which lets in no call but Finish.
**The fix.** The daemon cancels it with Finish. If that fails, its log names the remedy.
**The test.** `tests/defects/sight/dead_entry_blocks_a_host_for_good.py`
