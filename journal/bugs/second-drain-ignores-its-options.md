# A second `gangway drain` ignores its cap and its limit on pauses
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** `drain r04 --cap 2Gbps --max-pause 10s` attached to an open drain, which went on at 50 Mbps.
**What caused it.** Only a stricter limit was refused. A looser one counted as kept. So did `--compress`, a wider `--to`, and less deduplication.
**The fix.** Any option that is given and differs is refused, with the commands that change the open drain. To apply it would have let a script's repeat undo a colleague's `set-cap`.
**The test.** `ARequestDoesNotJoinADrainThatWouldIgnoreItsLimits` in `tests/integration/control/answers_test.cc`.
