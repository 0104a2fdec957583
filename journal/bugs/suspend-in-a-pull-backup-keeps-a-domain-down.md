# `virsh suspend` in a pull backup keeps a domain from being restarted
Cause: down. State: gone with its feature.

**Found by.** An independent review of the fixes to restarts.
**How it showed.** An idle guest was suspended and resumed in a pull backup, and its host lost power. No other host restarted it.
**What caused it.** [A fix](snapshot-in-a-scratch-files-place-is-passed-over.md) took a scratch file that is over 5 s newer than its disk for a snapshot. A stop of the guest writes the file's tables, and nothing to the disk.
**The fix.** The host lists such a scratch file by its time of change, so it is passed over until it is written to (`word_for_scratch_file`).
**Its cost.** Two more writes to the store. [As at a backup's start](idle-overlay-keeps-a-domain-down.md), the restart waits if the host is lost within 5 s of the stop, or of the guest's next write.
**The test.** `Traces.AScratchFileThatWasFlushedLateIsPassedOverUntilItIsWritten`; for what is left, `tests/defects/down/suspend_in_a_pull_backup_keeps_a_domain_down.py`
**How it ended.** Gangway no longer restarts domains.
