# After a reinstall, the daemon destroys an emulated guest whose name has been given to another
Cause: deleting. State: open.

**How it showed.** The store and a host's `data_dir` were wiped while its emulated guest ran on. A guest of the same name was created elsewhere before that host's daemon returned, and the daemon then ended its own. Domains are not affected.
**What caused it.** An emulated guest's directory does not say which life of that name it belongs to, so it looks like a copy of a guest that was restarted elsewhere.
**What was tried.** Nothing yet. Keeping `first_instance` in the directory would tell the two apart, but the paused copy of a guest that was deleted and created again must still be ended.
**The test.** `tests/defects/deleting/reinstall_destroys_an_emulated_namesake.py`
