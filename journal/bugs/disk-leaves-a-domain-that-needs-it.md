# A disk leaves a domain that needs it
Cause: deleting. State: fixed.

**Found by.** An independent review.

**How it showed.** A shut-off domain took its disk along, and another domain of its host no longer started. That one reached the file through a volume of a stopped pool, a `json:` name, a QED image, a data file, QEMU's command line or a snapshot.

**What caused it.** A backing chain that could not be followed counted as one that does not have the file. The last three ways were not searched.

**The fix.** Such a chain keeps every written disk on its host, and the refusal names its domain. The other ways are searched.

**The test.** `test_a_disk_stays_if_another_domain_needs_it_in_any_way`
