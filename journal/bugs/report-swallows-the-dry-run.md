# `--report $FILE --dry-run` really drains if FILE is not set
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the API.
**How it showed.** The rack was drained, and the report went to a file named `--dry-run`.
**What caused it.** An option takes the next word as its value, and any word is a file's name.
**The fix.** A word that begins with `--` is refused after `--report`.
**The test.** `tests/defects/answers/report_swallows_the_dry_run.py`
