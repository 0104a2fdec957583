# An export that has outlasted `--timeout` is not tried again
Cause: answers. State: fixed.

**Found by.** An independent review of the clients suspected it, and a developer showed it.
**How it showed.** An export that had run for longer than `--timeout` ended at its first broken connection, with "no coordinator answered".
**What caused it.** The time in which the reply arrived counted as time without an answer.
**The fix.** The timeout starts again when a reply first breaks off. It does so only once, so that a reply which always breaks off cannot hold the command for ever.
The file is cut to the length of the last reply, since an earlier try may have written more of another image.
A request that has had no reply at all still ends when `--timeout` has passed, as that option says.
**Its cost.** An export that cannot succeed takes longer to fail: by the length of its first try, or by the timeout.
**The test.** `test_an_export_that_has_outlasted_the_timeout_is_tried_again` in `tests/e2e/test_command_line.py`
