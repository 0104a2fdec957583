# A drain exits with 0 although a domain that it has moved went down
Cause: down. State: fixed.

**Found by.** The checker, and an independent review of `67402373`.
**How it showed.** The destination lost power while the drain was open.
**What caused it.** A drain watched only its sources.
**The fix.** A verdict has its keeper's boot. Once that is known to have ended, the open drain names the domain.
**The test.** `tests/defects/sight/drain_exits_0_with_its_guest_down.py`
