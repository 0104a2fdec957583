# A dry run during a drain refuses guests that are moving, and meets any deadline
Cause: answers. State: fixed.

**Found by.** An independent review of the last fixes to the control hosts.
**How it showed.** The destinations were nearly full. A repeated command's dry run refused all 12 guests, and its `--deadline` of 5 s was accepted; the drain took 32 s.
**What caused it.** The plan placed the moving guests again, though their destinations' load counted them already. Refused guests take no time.
**The fix.** A dry run gives that room back first.
**The test.** `tests/defects/answers/dry_run_counts_a_moving_guest_twice.py`
