# A domain with many files is booted with the wrong read-only disk
Cause: boot. State: fixed.

**Found by.** An independent review of the fixes to the store. Another had suspected it by reading.
**How it showed.** A domain had a record of over 6 KiB, and a CD that was not in its definition. After a loss of power it was booted on a host that had another file in the place of a read-only disk.
**What caused it.** Two new fixes met. [One](deleted-cd-keeps-a-domain-down.md) names needs by their positions, and [the other](dry-run-misses-a-disk-among-many.md) takes a need out of the list before it is asked.
**The fix.** The positions are turned into the needs' texts first.
**The test.** `tests/defects/boot/boot_skips_the_wrong_need.py`
**Later.** `boot_skips_the_wrong_need.py` was deleted with the feature that it tested.
