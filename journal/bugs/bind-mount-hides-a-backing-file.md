# A bind mount hides that a disk is another domain's backing file
Cause: disks. State: fixed.

**Found by.** A review of the clients and of local disks.
**How it showed.** The images' folder was a bind mount, and a clone named its base by the other path. The base was a template's disk, which moved with the template, and was later deleted at the source. The clone could never start again.
**What caused it.** `leads_to()` compared paths after resolving their links. A bind mount gives a file two such paths.
**The fix.** It compares the files' devices and inodes. For a file that does not exist yet, it compares the name and the directory in the same way. The other checks of neighbours' disks already went by inodes.
**The test.** `test_a_disk_stays_if_another_domain_needs_it_in_any_way`
