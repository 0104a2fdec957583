# A domain that stops at its destination cannot start until its source has read its old disks
Cause: down. State: fixed.

**Found by.** An independent test of local disks.
**How it showed.** `virsh start` was refused for 73 s, with 1 GiB and a starved source. At 600 MB/s that is half an hour for each TB.
**What caused it.** The destination's move file stays until the commit, which waits for the source's check.
**The fix.** Once the ledger has its arrival, [the hook disregards that file](../check-of-left-disks.md#starting-the-domain-meanwhile) until the next boot or the verdict. After a reboot its autostart still waits for the commit.
**The test.** `tests/e2e/test_check_of_left_disks.py`, and `tests/defects/settle/arrived_domain_waits_for_its_sources_check.py`
