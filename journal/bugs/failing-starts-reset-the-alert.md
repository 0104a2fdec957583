# Starts that fail reset the timer of `GangwayGuestsDown`
Cause: answers. State: partly fixed.

**Found by.** An independent tester of the clients suspected it, and a developer showed it.
**How it showed.** In a test of the rules, a guest that went back and forth between `stopped` and `booting` never fired the alert.
**What caused it.** The alert needs its condition at every evaluation for 2 minutes. One scrape that saw `booting` reset it, and one that saw `stopped` reset `GangwayGuestsSlowToStart`.
**The fix.** The condition also holds while a guest boots or is restored, if one was stopped in the last 90 s. Starts that each take longer than that to fail still reset the timer.
**Its cost.** The metric counts guests and does not name them. So the alert can also fire if different guests are stopped and starting for 2 minutes without a break.
**The test.** `test_the_alert_for_a_guest_whose_starts_fail` in `tests/e2e/test_command_line.py`; for what is left, `tests/defects/answers/slow_failing_starts_reset_the_alert.py`
