# A transient domain cannot be settled on the host that has its local disks
Cause: answers. State: open.

**Found by.** An independent test of local disks.
**How it showed.** The advised `vm settle --on` the destination was refused: "does not let it read …/base.raw". Only the command that loses data worked.
**What caused it.** The saved definition was checked against `guests.allow`. A move allows the files that it brings, and that had ended with the daemon.
**What was tried.** The destination allowed the files of its move file again as it defined the domain. The refusal stayed. Probably it comes earlier, from the coordinator's `check_keepers_files()`. The disks stay whole meanwhile, and the refusal names the setting that it wants.
**The test.** `tests/e2e/test_last_copies.py::test_a_transient_domain_does_not_get_its_old_disks_back_unasked[True]`
