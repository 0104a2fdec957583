# A plan's time and a drain's progress leave out local files
Cause: answers. State: fixed.

**Found by.** A review, and a small run of `local-disks`.
**How it showed.** The dry run gave the time for memory alone. While files crossed, each move showed 0% sent, and the forecast of a drain of 28 s rose to 27 minutes.
**What caused it.** Plans and reports of progress knew only pages.
**The fix.** Both count the allocated bytes of the files.
**The test.** `LocalFilesCountAndABaseOnlyOnceAndStagedOnesNotAtAll` in `tests/unit/placement/placement_test.cc`, and `test_a_move_shows_how_much_of_its_files_it_has_sent` in `tests/e2e/test_local_disk_faults.py`
