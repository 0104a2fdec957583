# A drain hands a guest over beside a member of its group that has just started
Cause: answers. State: fixed.

**Found by.** An independent check of recorded requests.
**How it showed.** Another guest of a `--separate-hosts` group was started on a move's destination. The drain went on, and exited with 0.
**What caused it.** The rule was checked only when a move was ordered.
**The fix.** The coordinator's look at each open move, once a second, checks it too, and aborts the move. One that is older than the group's rules goes on, as before.
**What is left.** A member that starts in about the last second before the handover is not seen in time, like one that starts just after it. `gangway doctor` names both.
**The test.** `tests/defects/routes/drain_joins_a_member_that_started_in_mid_move.py`
