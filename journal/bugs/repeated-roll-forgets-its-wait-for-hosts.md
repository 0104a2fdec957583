# A repeated roll forgets how long it has waited for hosts
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A rack whose reboot took over 30 s was reported with 3 s of work. The next rack was started with 23 s left of `--until`.
**What caused it.** `Roller::take_over()` begins the step anew without `count_work()`.
**The fix.** None yet. The time that the earlier client waited must count, but not the time without a client.
**The test.** `tests/defects/routes/repeated_roll_forgets_its_wait_for_hosts.py`
