# A retried move sends its local disks again
Cause: resends. State: fixed.

**Found by.** A review of the first copy of local files.
**How it showed.** After any abort, a written disk and a base of over 2 GiB crossed the core again in full.
**What caused it.** The copy was a file without a name, which went with its move.
**The fix.** It stays as a [hint](../disk-chunks.md#hints) until its drain ends, and only differing blocks cross.
**The test.** `test_a_retry_sends_only_what_its_hint_lacks` in `tests/e2e/test_local_disk_faults.py`, and `test_a_retry_after_its_destination_has_started_sends_little` in `test_running_disk_faults.py`
