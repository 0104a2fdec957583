# After `virsh migrate --dname`, the old name stays in the list
Cause: answers. State: fixed.

**Found by.** An independent review of the core and of libvirt's domains.
**How it showed.** The old record stayed `stopped` for good, and a drain of its empty host gave up.
**What caused it.** The record waited for the new host to take it up. That host had made another record, under the new name.
**The fix.** The wait ends once that host has a running guest with the same UUID.
**The test.** `tests/defects/answers/old_name_of_a_migrated_domain_stays_listed.py`. The finder's script waited 30 to 45 s, and never failed for that. Ours waits the 120 s that is usual here, since no promise has a shorter limit.
