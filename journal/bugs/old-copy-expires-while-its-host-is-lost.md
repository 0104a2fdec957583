# The last copy of a disk expires while its new host is lost
Cause: deleting. State: fixed.

**Found by.** A review of the first copy of local files.
**How it showed.** A source removed its old copy after `guests.keep_old_disks`, even if the destination had been confirmed off.
**What caused it.** Only the age of the file was looked at.
**The fix.** The copy's attributes name its domain and its new host, and the coordinator asks that host before the copy goes. A first fix went by the coordinator's list of live hosts, which is some seconds late, and its test failed.
**The test.** `test_an_old_copy_does_not_expire_while_its_new_host_is_off` in `tests/e2e/test_local_disk_faults.py`
