# A domain's metadata prints a line "Safe to switch off"
Cause: hostile. State: fixed.

**Found by.** An independent review of the guards of `67402373`.
**How it showed.** A `manager` label with line ends put lines of its own into a drain's text.
**What caused it.** A host's manager and obstacle kept their line ends.
**The fix.** `why_it_must_stay()` makes one line of both. Other texts of hosts have not all been traced yet.
**The test.** `tests/defects/guards/domains_metadata_forges_a_safe_line.py`
