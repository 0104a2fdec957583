# The plan of a short drain is wrong by half
Cause: answers. State: open.

**Found by.** The benchmarks.
**How it showed.** Drains of a few seconds took half, or twice, their plans. [One longer drain](../separate-machines.md) of guests that had just booted was planned far under its floor, which has not been seen again.
**What caused it.** A short drain's time is that of libvirt and QEMU on those hosts. Only a move shows it, and a dry run makes none.
**The fix.** [The costs were fitted to measured drains](../forecasts.md), and a coordinator learns from its own. More trials of booting guests gained 4%, and were removed. A first short drain can still be far off.
**The test.** `tests/defects/answers/plan_of_a_short_drain_is_wrong_by_half.py`
