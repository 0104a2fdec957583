# A repeated `drain` drops `--cap` and `--verify full`
Cause: answers. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** The second command asked for a lower cap and for `--verify full`, got neither, and exited with 0.

**What caused it.** A request joined the open drain whatever its options were.

**The fix.** It is refused if it sets a limit that the open drain does not keep, and the error names the command that changes it.

**The test.** `tests/integration/control/answers_test.cc`, `ARequestDoesNotJoinADrainThatWouldIgnoreItsLimits`
