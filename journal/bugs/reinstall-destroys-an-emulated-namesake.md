# After a reinstall, the daemon destroys an emulated guest whose name has been given to another
Cause: deleting. State: fixed.

**How it showed.** The store and a host's `data_dir` were wiped while its emulated guest ran on. A guest of the same name was created elsewhere before that host's daemon returned, and the daemon then ended its own. Domains are not affected.
**What caused it.** An emulated guest's directory does not say which life of that name it belongs to, so it looks like a copy of a guest that was restarted elsewhere.
**The fix.** The directory says which life it is, and whether the instance is the running one. That one is unmanaged if the record is of another life. While a move of it is open, it can
still not be told from the spare copy of a deleted guest. So a reinstall in the middle of that move, followed by a namesake, ends it as before.
**The test.** `tests/defects/deleting/reinstall_destroys_an_emulated_namesake.py`
