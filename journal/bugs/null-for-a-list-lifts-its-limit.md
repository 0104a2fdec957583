# A null in place of a list lifts its limit
Cause: answers. State: fixed.

**Found by.** An independent review of the fixes to cordons, rolls, stagings and the API.
**How it showed.** A prune with `"guests": null` and a drain with `"to": null` got 200. So did plans with `[[]]`, and with `[null]` in a body that has a trailing comma or single quotes.
**What caused it.** `parse_json()` looks only for nulls inside lists, and only if its second parser accepts the text.
**The fix.** Such a request gets 400.
**The test.** `tests/defects/answers/null_for_a_list_lifts_its_limit.py`
