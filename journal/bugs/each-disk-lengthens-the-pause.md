# A domain with over 100 writable disks passes its dry run, and is left behind
Cause: answers. State: fixed.

**Found by.** An independent test of unusual domains. It was a known issue.
**How it showed.** Each idle disk added 2 ms to the pause, so a domain with 150 could not meet the default limit.
**What caused it.** The pause [checked each disk's flush](failed-flush-is-hidden-by-a-move.md) with a call of its own.
**The fix.** One `blockdev-reopen` names all disks. QEMU flushes them all before it looks at any option, and then refuses the first. That is the same code in QEMU as before, in 7.2 and in 10.0. Its error names no disk, so after a failure each is tried alone.
With 150 disks the pause took 158 ms, on two cores.
**What was rejected.** Adding the disks to the forecast, which would only have refused the domain earlier. Checking only the disks that were written since a check before the pause needs their counters, which are as dear to fetch.
**The test.** `tests/defects/watch/each_disk_lengthens_the_pause.py`, and `test_a_guest_stays_if_its_host_has_lost_one_of_its_writes[among sound disks]`
