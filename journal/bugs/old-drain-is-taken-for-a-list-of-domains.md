# An old drain is taken for a silent host's list of domains
Cause: safe. State: fixed.

**Found by.** A search for the mistake that `host forget` had made.
**How it showed.** A domain was started on a drained host, whose daemon then went down. A new coordinator planned a guest of the same `--separate-racks` group into that rack.
**What caused it.** `may_hide_domains()` made an exception for a host that a drain had emptied under its present cordon.
**The fix.** The exception is gone.
**The test.** `tests/defects/sight/drain_breaks_separate_racks_beside_a_drained_host.py`
