# A later answer omits a domain that was defined since the drain
Cause: answers. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** `drains watch` asked the drained host again, and yet gave the `inactive_domains` of the drain's end.
**What caused it.** That list was taken from the stored summary.
**The fix.** Each host's fresh list replaces its part. A host that is off keeps its stored part.
**The test.** `tests/defects/answers/later_answer_omits_a_new_definition.py`
