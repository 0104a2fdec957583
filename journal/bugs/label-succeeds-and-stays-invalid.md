# `vm label --isolated` succeeds, and leaves invalid labels
Cause: answers. State: open.

**Found by.** An independent review of rolls, stagings, the command line and the API.
**How it showed.** For a domain that was isolated without a tenant, it said "Labelled 1 domain". The domain still could not move.
**What caused it.** `check_labels()` and `has_labels()` go by the stand-ins for invalid labels.
**The fix.** None yet. They could ask for a tenant, as they do for a domain without labels.
**The test.** `tests/defects/answers/label_succeeds_and_stays_invalid.py`
