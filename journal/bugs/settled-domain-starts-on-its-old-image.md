# A settled or returned domain starts on its old image
Cause: boot. State: fixed.

**Found by.** Known at the release. Two independent reviews found more ways.
**How it showed.** The domain had got an overlay in another directory, or a block copy. Or the storage was not mounted yet, or root could not list it.
**What caused it.** A search that found no overlay was taken for proof that there was none.
**The fix.** Each writable disk must be named, always. See [the design](../recovery-without-guesses.md).
**The test.** `tests/defects/settle/returned_domain_misses_its_overlay.py`, `tests/defects/settle/settled_domain_starts_on_its_old_image_under_root_squash.py`, `tests/e2e/test_domain_settling.py`
