# A drain says nothing of a moved domain whose destination has fallen silent
Cause: down. State: open.

**Found by.** A second look at [the loss at a destination](drain-misses-a-loss-at-its-destination.md).
**How it showed.** A destination lost power while the drain was open, and nobody confirmed that. The drain exited with 0, and did not name the domain.
**What caused it.** A drain names a domain only once its host's boot is known to have ended. A dead host looks just like one whose daemon has stopped.
**The fix.** None has been tried. To count silence as a loss would call a running guest `DOWN`, and stop a roll whenever a daemon restarts. The report needs a list of its own for such domains.
**The test.** `tests/defects/sight/drain_omits_a_domain_on_a_silent_destination.py`
