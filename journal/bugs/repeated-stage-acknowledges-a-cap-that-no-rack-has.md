# A repeated `stage` acknowledges a lower cap that no rack has yet
Cause: cap. State: fixed.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** The racks were cut off from the coordinator for 4 s. A repeat of the staging lowered its cap from 10 to 2 Mbps, and was answered at once. The source sent 4.3 times that for 3.8 s more.
**What caused it.** `StagingApi::start()` is a third way to lower a cap. [The fix of both `set-cap`](lowered-cap-does-not-reach-a-rack.md) left it without `await_caps()`.
**The fix.** A request to stage that names a cap waits for the leaders, as `set-cap` does.
**The test.** `tests/defects/cap/repeated_stage_acknowledges_a_cap_that_no_rack_has.py`, and `StagingTest.ARepeatIsAnsweredOnlyOnceTheRacksHaveItsLowerCap`
