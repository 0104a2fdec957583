# A running drain's low cap keeps lost guests down
Cause: down. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `81b1472` first describes it.
**How it showed.** A host lost power while its rack was being drained at 2 Mbps. Nine emulated guests were down for about 110 s, until the cap was raised.
**What caused it.** The drain had cordoned every host that had their images, so each restore crossed the uplink. There it had no more right than the drain's own pages.
**The fix.** A guest whose image would need over 5 s at the cap is restored on a host of that drain, and is then moved while it runs.
If no such host has room, the restore gets seven eighths of the cap, after paused guests, and `vm list` names the drain. More is not possible: the cap is a promise too.
**The test.** `tests/e2e/test_lost_guests.py::test_a_running_drains_cap_does_not_keep_a_lost_guest_down` and the next; `tests/unit/rack/budget_test.cc::ServeARecoveryBeforeMovesButAfterAPausedGuest`
