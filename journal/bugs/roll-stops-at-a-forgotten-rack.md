# A roll cannot go on once a rack is forgotten
Cause: stalls. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** Its repeat said that there is no such rack.
**What caused it.** The racks of an open roll were checked as those of a new one.
**The fix.** A rack without hosts is left out.
**The test.** `tests/defects/routes/roll_cannot_go_on_after_a_rack_is_forgotten.py`
