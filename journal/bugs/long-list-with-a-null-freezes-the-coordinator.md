# A long list with a null freezes the coordinator
Cause: stalls. State: fixed.

**Found by.** An independent review of the guards.
**How it showed.** An administrator's request of 1.2 MB stopped the coordinator for over a minute. The review also saw `[[]]` taken for an empty list, which means all.
**What caused it.** The search for nulls limited the depth with a callback. With one, nlohmann's parser takes quadratic time for a list of objects. Protobuf flattens a list in a list.
**The fix.** There is no callback. A list in a list is refused, which also bounds the depth. Every request must now be strict JSON.
**The test.** `tests/defects/bounds/long_list_with_a_null_freezes_the_coordinator.py`
