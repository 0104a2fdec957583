# A lower cap is acknowledged, and a staging between two silent racks passes it
Cause: cap. State: open.

**Found by.** An independent review of the record of `5a4d5427`.
**How it showed.** Both racks of a staging at 10 Mbps were cut off from the coordinator alone. `set-cap` to 2 Mbps succeeded after 5 s. For over 5 s more, the source sent 4.5 times that. A rack's own cap did the same. A drain kept its cap.
**What caused it.** `RackLinks::await_caps()` does not wait for a rack that has been given up on, since that ends its moves. But a pass has no record to abort. Only a `SyncRack` stops it, and neither leader gets one.
**The fix.** None yet.
**The test.** `tests/defects/cap/staging_passes_a_lowered_cap_in_silent_racks.py`
