# A pull backup that first copies zeros keeps a domain from being restarted
Cause: down. State: gone with its feature.

**Found by.** An independent review of the fixes to restarts.
**How it showed.** In a pull backup a busy guest first wrote 2 MiB to unused space of a fully allocated disk. Much later its host lost power, and no other host restarted it.
**What caused it.** A scratch file is [known by its first data](snapshot-in-a-scratch-files-place-is-passed-over.md), and the search for them gave up after 16 clusters of zeros.
**The fix.** It reads up to 1,024 clusters, which are usually 64 MiB (`first_data_of`).
**What is left.** After more zeros than that the restart still waits, and names the file. Without a limit the host could read gigabytes every 5 s. To pass over a file without knowing its data would let a snapshot be missed.
**Its cost.** The host reads the zeros every 5 s.
**The test.** `Traces.AScratchFileMayBeginWithManyZeros`; for what is left, `tests/defects/down/backup_that_begins_with_zeros_keeps_a_domain_down.py`
**How it ended.** Gangway no longer restarts domains.
