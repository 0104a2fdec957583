# A space after a comma hides a name
Cause: answers. State: fixed.

**Found by.** [An independent check](../check-of-the-controls-and-the-pause.md).

**How it showed.** `--to 'r02-h02, r02-h03'` answered that there is no host r02-h03, and `drains move-first 'a, b'` that there is no guest b.

**What caused it.** The space stayed in the name, where the message did not show it.

**The fix.** Each name of a list is trimmed.

**Test.** `tests/e2e/test_commands.py::test_pause_resume_and_a_new_cap`.
