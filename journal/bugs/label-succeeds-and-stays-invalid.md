# `vm label --isolated` succeeds, and leaves invalid labels
Cause: answers. State: fixed.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** For a domain that was isolated without a tenant, it said "Labelled 1 domain". The domain still could not move.
**What caused it.** `check_labels()` and `has_labels()` go by the stand-ins for invalid labels.
**The fix.** The domain's host refuses to write labels that would be invalid.
**The test.** `tests/defects/answers/label_succeeds_and_stays_invalid.py`
