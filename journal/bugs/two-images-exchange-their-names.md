# A guest's disks change places if their images have exchanged their names
Cause: disks. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `67f69a1` first describes it.
**How it showed.** Two images of one running domain were given each other's names. The drain moved the domain, whose first disk was then the second's file.
**What caused it.** A disk's file was the one of QEMU's descriptors that its path led to. Here each path led to one, but to the other disk's.
**The fix.** The kernel's name for a descriptor follows a rename, and QEMU's monitor tells no descriptors. So the source reads QEMU's own records of which descriptor it got for which path (`opened_as.h`), and refuses the domain.
That costs a reading of QEMU's main heap for each plan and twice for each move, outside the pause, if the domain has several files. Where the records are not found, an exchange went unnoticed at first. Now such a domain is refused if it has two files or more, so a QEMU with other records moves few domains.
**The test.** `tests/e2e/test_domain_disks.py::test_a_path_that_leads_to_another_disk_is_refused`, and `OpenDisks.MayHaveBeenExchangedIfQemuDoesNotShowThem`
