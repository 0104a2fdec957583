# An interrupted return fills a rack that has since been called safe
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** After Ctrl-C, a new drain said "safe", and the old request then uncordoned the rack. A cancelled roll drained an uncordoned rack in the same way.
**What caused it.** A request was planned for seconds, and then changed the cordon whatever had happened meanwhile.
**The fix.** A request lifts only the cordon that it saw on arrival. Its transaction also checks that its roll is unchanged, or that its client still waits. See [cordons](../cordon-holders.md).
**The test.** `tests/defects/safe/interrupted_return_fills_a_rack_that_was_called_safe.py`, `tests/defects/safe/cancelled_roll_drains_an_uncordoned_rack.py`, `tests/unit/ledger/cordons_test.cc`
