# The audit finds pages that no mirror has kept
Cause: chance. State: fixed.

**Found by.** `tests/libvirt/all-faults`, in the case `paused-partition-destination-own-disk`.
**How it showed.** "5067 pages reached r02-h02 and were never kept, though no fault struck it". The guest had moved there unchanged, and ran in one place.
**What caused it.** The audit was wrong. For a domain, only the record of a batch is mirrored, for the count of resends. The rack's only other host was cut off, so r02-h02 synced those records alone, about every 2 s. The 5,067 pages came in the 1.2 s after its last sync, and the drain ended before the next. The count was right all the same: the logs of arrivals have 23,090 duplicates, and the report 23,090 resends.
**The fix.** The audit excuses a host's last 5 s of batches if all other hosts of its rack were out. They still count as duplicates wherever a report calls its count exact.
**The test.** `test_the_last_pages_of_a_host_whose_neighbours_are_all_out_have_no_mirror` in `tests/lab/test_audit.py`.
