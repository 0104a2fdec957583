# After a reinstall, the daemon destroys an emulated guest whose name has been given to another
Cause: deleting. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `5f7d5ad` first describes it.
**How it showed.** The store and a host's `data_dir` were wiped while its emulated guest ran on. A guest of the same name was created elsewhere before that host's daemon returned, and the daemon then ended its own. Domains are not affected.
**What caused it.** An emulated guest's directory does not say which life of that name it belongs to, so it looks like a copy of a guest that was restarted elsewhere.
**The fix.** The directory says which life it is, and whether the instance is the running one. That one is unmanaged if the record is of another life. So is one in the middle of a move,
unless the store knows how that move ended, and so has not been wiped. A source's request names the life, and a namesake's record counts as none for it.
**The test.** `tests/defects/deleting/reinstall_destroys_an_emulated_namesake.py`, `tests/e2e/test_held_copies.py::test_a_reinstall_in_a_move_does_not_end_a_guest_whose_name_is_then_taken`
