# A source that loses power never makes its check
Cause: memory. State: open.

**Found by.** A reading of the code.
**How it showed.** The move committed with `source_check` as `SKIPPED`.
**What caused it.** The check reads the source's paused copy, which has gone.
**What was tried.** A copy that lives is now checked however late. For one that is lost, only a check before the handover would do, which is `--verify full`. That adds 24 to 60 ms to a pause for each GiB.
**The test.** `tests/defects/bytes/lost_source_never_makes_its_check.py`
