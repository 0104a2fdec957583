# Another spelling of its rack frees a control host from the cap
Cause: cap. State: fixed.

**Found by.** An independent review of the promises.
**How it showed.** A control host of `r01` had `rack = "rack01"`. A cap of 8 Mbps was accepted there, and that host caught up at 1.38 times the cap.
**What caused it.** The cap had its own copy of the rule for where a control host stands. It knew neither other spellings nor a shared kernel.
**The fix.** It uses the rule of drains, `is_control_host_in()`.
**The cost.** Such a rack now refuses a low cap too. A name that may mean several racks counts in the first.
**The test.** `tests/defects/cap/control_host_in_rack01_passes_the_cap.py`
