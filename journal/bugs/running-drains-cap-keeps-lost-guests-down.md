# A running drain's low cap keeps lost guests down
Cause: down. State: open.

**How it showed.** A host lost power while its rack was being drained at 2 Mbps. Nine emulated guests were down for about 110 s, until the cap was raised.
**What caused it.** Their restores cross the uplink, where the drain's cap holds. That cap is a promise too.
**What was tried.** [A paused drain no longer holds them back](paused-drain-keeps-lost-guests-down.md). Somebody must still pause the drain, or raise its cap.
**The test.** `tests/defects/down/running_drains_cap_keeps_a_lost_guest_down.py`
