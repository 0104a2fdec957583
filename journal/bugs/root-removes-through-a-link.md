# An aborted arrival removes a file through another user's link
Cause: hostile. State: fixed.

**Found by.** A developer, by [reading each use of another's name](../others-names.md).
**How it showed.** Not on a real host. After an abort the destination removes the file of variables that it has made. Whoever can write above that file's directory could put a link there first.
**What caused it.** It called `unlink()` on the whole path.
**The fix.** `remove_guarded()`.
**The test.** `GuardedFile.AnotherUsersLinkIsNotFollowed`, for that function. No test forces the race.
