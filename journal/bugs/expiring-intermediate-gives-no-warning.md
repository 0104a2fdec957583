# An intermediate that is about to expire gives no warning
Cause: answers. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** The control hosts' intermediate had two days left. The doctor said nothing, and the metric gave 825 days.
**What caused it.** Only the holder's own date was read.
**The fix.** A certificate expires with the first of its chain.
**The test.** `tests/defects/answers/expiring_intermediate_gives_no_warning.py`
