# A domain that was refused for its size stays defined
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `0502a37` first describes it.
**How it showed.** A restarted domain was ended because it was larger than its record. Its definition stayed on that host with no guard, so autostart would run it at the next boot.
**What caused it.** The size is checked after the definition has been written, and the failure removed only the note.
**The fix.** A host that has defined a domain and then cannot start it undefines it again, and keeps a copy.
**The test.** `tests/e2e/test_hostile_domains.py::test_only_a_domain_that_is_larger_than_its_record_is_refused_and_it_is_not_left_defined`
