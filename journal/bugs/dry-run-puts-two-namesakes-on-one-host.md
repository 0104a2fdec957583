# The dry run puts two namesakes on one host
Cause: answers. State: fixed.

**Found by.** The independent review of clients of release 0.2.0.
**How it showed.** Two domains of one name had one possible host. The dry run and the doctor exited with 0, and the drain with 3.
**What caused it.** Each host was asked about the names that it had. A plan did not count those that it gave to a host.
**The fix.** Placement gives a host at most one domain of each name.
**The test.** `tests/defects/answers/dry_run_puts_two_namesakes_on_one_host.py`, and `PlacementTest.NoHostGetsTwoNamesakes`
