# A domain whose UEFI variables are behind another user's link passes the dry run, and never moves
Cause: answers. State: fixed.

**Found by.** An independent review of the changes to moves since 0.2.0.
**How it showed.** The variables were on shared storage, behind a link of QEMU's user. The dry run exited with 0. The move failed 13 times in 2 minutes, and then advised to bring a host back or to free a disk.
**What caused it.** The destination refuses such a link in `variables::expect()`. No need or obstacle foresees that, and the refusal is not taken for a lasting one.
**The fix.** The path is a need, which each host answers with the same rule, and with the remedy. Such a link to a file that the source itself must read is an obstacle.
**The test.** `tests/defects/answers/dry_run_misses_variables_behind_a_link.py`
