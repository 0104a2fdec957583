# A `confirm-off` in a backup still counts, though the host has returned since
Cause: doubled. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** The backup was taken while a host was off. The host returned and got a domain. Its daemon was down when the backup was accepted, and the domain was booted a second time.
**What caused it.** The acceptance left the backup's proofs in force, and nothing in the backup contradicted them.
**The fix.** The acceptance makes every proof lapse, and so does the host's own dispute. It costs another `confirm-off` for each host that is really off, unless there is a power probe.
**The test.** `tests/defects/doubled/confirm_off_in_a_backup_still_counts.py`
