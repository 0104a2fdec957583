# A lower cap is acknowledged, and a staging between two silent racks passes it
Cause: cap. State: fixed.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** Both racks of a staging at 10 Mbps were cut off from the coordinator alone. `set-cap` to 2 Mbps succeeded after 5 s. For over 5 s more, the source sent 4.5 times that. A rack's own cap did the same. A drain kept its cap.
**What caused it.** `RackLinks::await_caps()` does not wait for a rack that has been given up on, since that ends its moves. But a pass has no record to abort. Only a `SyncRack` stops it, and neither leader gets one.
**The fix.** A leader's cap is a lease. One that has lost the coordinator for `failure_timeout` and 2 s more keeps to the lowest cap, as a new leader does. That is a second before the coordinator gives up on it, and covers repairs and replicas too. So transfers crawl while a rack has no coordinator for that long.
**The test.** `tests/defects/cap/staging_passes_a_lowered_cap_in_silent_racks.py`, and `Leader.KeepsToTheLowestCapOnceItHasLostTheCoordinator`
