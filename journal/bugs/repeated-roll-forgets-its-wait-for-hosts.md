# A repeated roll forgets how long it has waited for hosts
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** A rack whose reboot took over 30 s was reported with 3 s of work. The next rack was started with 23 s left of `--until`.
**What caused it.** `Roller::take_over()` begins the step anew without `count_work()`.
**The fix.** A repeat counts the whole wait if the hosts are still away. Otherwise it counts the step until its client was last seen, which the roll stores every 10 s. To count the time without a client would make each later rack miss its window.
**The test.** `tests/defects/routes/repeated_roll_forgets_its_wait_for_hosts.py`
