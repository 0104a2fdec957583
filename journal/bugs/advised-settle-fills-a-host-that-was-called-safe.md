# `vm settle` gives a domain to a host that a colleague was told is safe
Cause: safe. State: fixed.

**Found by.** An independent review of cordons and of "safe".
**How it showed.** A source was lost in mid-move. A colleague then drained the destination's rack, or rolled it. `vm list` still advised `vm settle` on that destination, which succeeded, and said to start the domain there.
**What caused it.** Neither looked at cordons.
**The fix.** `vm settle` has the rule of `--move-definitions`: it refuses a host that a roll or somebody else may be switching off. A host that runs the domain or has its move file is exempt, since it was never called safe. The advice names no cordoned destination.
The first version missed the cordon of a colleague's stopped roll, as `--move-definitions` did. A review of the fix found that.
**The test.** `tests/defects/safe/settle_fills_the_rack_of_a_colleagues_stopped_roll.py`, `tests/defects/settle/advised_settle_fills_a_host_that_was_called_safe.py`
