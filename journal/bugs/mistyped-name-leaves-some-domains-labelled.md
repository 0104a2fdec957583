# A mistyped name leaves some domains labelled
Cause: answers. State: fixed.

**Found by.** The test that mistypes each word of some command lines.
**How it showed.** `vm label web stray --group db` exited with 2 and named only `stray`, but had labelled `web`.
**What caused it.** The client sent one request for each name, and stopped at the first error.
**The fix.** It first checks all names, as `vm delete` does.
**The test.** `tests/e2e/test_typos_and_dry_runs.py`
