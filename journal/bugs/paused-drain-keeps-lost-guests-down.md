# A paused drain's cap keeps lost guests down
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** A drain at 2 Mbps was paused, and a host of its rack lost power. Its guests were still being restored after 60 s.
**What caused it.** A drain's cap held on all its racks for as long as it was open.
**The fix.** While a guest is being restored across an uplink, a paused drain with no move lets that uplink have the default cap, or the rack's own.
Replicas that the drain is still copying share that cap meanwhile.
**The test.** `tests/e2e/test_lost_guests.py::test_a_paused_drain_does_not_hold_a_restore_to_its_cap`
