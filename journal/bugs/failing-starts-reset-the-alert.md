# Starts that fail reset the timer of `GangwayGuestsDown`
Cause: answers. State: fixed.

**Found by.** An independent review of the clients suspected it, and a developer showed it.
**How it showed.** In a test of the rules, a guest that went back and forth between `stopped` and `booting` never fired the alert.
**What caused it.** The alert needs its condition at every evaluation for 2 minutes. One scrape that saw `booting` reset it, and one that saw `stopped` reset `GangwayGuestsSlowToStart`.
**What was tried.** At first the rule remembered a stopped guest for 90 s. Starts that took longer to fail still reset it, and different guests could fire it together.
**The fix.** The coordinator exports `gangway_guest_down_seconds`, which counts from a guest's loss until it runs, and a second rule fires above 120 s.
**Its cost.** Each control host keeps that time in memory, so it starts again if all of them restart.
**The test.** `test_a_guest_whose_starts_fail_stays_down_in_the_metrics` in `tests/e2e/test_lost_hosts.py`, and `test_the_alert_for_a_guest_whose_starts_fail` in `tests/e2e/test_command_line.py`
