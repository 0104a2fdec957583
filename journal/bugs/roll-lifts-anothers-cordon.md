# A roll lifts the cordon of another's drain
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** A rack was called safe during a roll's check. The roll then filled it.
**What caused it.** A cordon was one flag.
**The fix.** A cordon has holders, and a roll lifts only its own.
**The test.** `tests/defects/safe/roll_fills_a_rack_that_another_drain_called_safe.py`, `tests/integration/control/roll_test.cc`
