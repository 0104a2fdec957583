# A namesake with a chosen UUID replaces a saved definition
Cause: hostile. State: fixed.

**Found by.** An independent review of `67402373`.
**How it showed.** `vm settle` failed for a stranded domain.
**What caused it.** The store's key had only a 32-bit checksum of the UUID.
**The fix.** The key has the whole UUID. Older keys are still read, and count only if their XML has that UUID.
**The test.** `tests/defects/guards/namesake_with_a_chosen_uuid_replaces_a_saved_definition.py`
