# A backing file that a domain has left behind blocks its return
Cause: answers. State: fixed.

**Found by.** A reading of the code.
**How it showed.** A domain leaves with an external snapshot, which is then merged. Its former host refuses it: "already has a file at …; move that away". Nothing is lost.
**What caused it.** Backing files stay at the source, since other domains may need them. Nothing told that file from a template with one user.
**The fix.** A source [notes on the file](../left-backing-files.md) that it was that domain's own disk. It becomes an old copy when the disk returns, unless anything else uses it.
**What stays.** A file that was a backing file already when the domain last started may be a template, and is still refused.
**The test.** `test_a_domain_returns_past_a_backing_file_only_if_that_is_its_own` in `tests/e2e/test_merged_backing_files.py`. It replaces the script that was expected to fail.
