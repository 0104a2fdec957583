# KSM that is started and undone in one move goes unnoticed
Cause: memory. State: fixed.

**Found by.** A developer, by reading. It was a limit of `docs/tracking.md`.
**How it showed.** Soft-dirty bits were still believed after KSM had merged and parted a guest's pages, which can lose a bit. No guest with wrong memory was seen.
**What caused it.** Each inspection asked only whether any page was merged just then.
**The fix.** Each scan also compares `cow_ksm` and `ksm_swpin_copy` in `/proc/vmstat` with their values from when the bits were cleared. If they differ, tracking counts as lost, and all memory is read. A kernel without those counters is as before.
**Its cost.** Before Linux 6.7, a scan reads three more small files.
**The test.** `Tracking.DISABLED_SoftDirtyBitsAreNotBelievedOncePagesHaveBeenMerged`, which `tests/kvm/test_kvm.py` runs. It uses the bits of Linux 6.12, and makes no move.
