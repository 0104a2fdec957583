# A domain that stops at its destination cannot start until its source has read its old disks
Cause: down. State: open.

**Found by.** An independent test of local disks.
**How it showed.** `virsh start` was refused for 73 s, with 1 GiB and a starved source. At 600 MB/s that is half an hour for each TB.
**What caused it.** The destination's move file stays until the commit, which waits for the source's check.
**Why it stays.** No fix was built. The file must then go before the verdict, which changes the handover. A restart of the source's daemon ends the wait, and skips the check.
**The test.** `tests/defects/settle/arrived_domain_waits_for_its_sources_check.py`
