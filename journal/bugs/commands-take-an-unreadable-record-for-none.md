# Commands take an unreadable record for none
Cause: answers. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `b4a655e` first describes it.
**How it showed.** By reading, `drains report` with no id judged an older drain, and exited with 0, when the latest was unreadable. `host forget` and `group delete` succeeded and did nothing. In the simulator a drain ended as `DRAINED`, though not safe, with a guest still there.
**What caused it.** They looked only at the readable records.
**The fix.** Each fails and names the record. `drains list` and `status` show what is unreadable, and such a drain ends as `INCOMPLETE`.
**The test.** `tests/integration/control/missing_answers_test.cc::NoCommandTakesAnUnreadableRecordForNone`; `tests/e2e/test_unreadable_record.py`
