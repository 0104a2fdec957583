# A drain gives a running guest the file that has replaced its image
Cause: disks. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** An image was replaced by a rename while QEMU had it open. The move gave the guest the new file, and freed the last reference to its real data.
**What caused it.** The path was looked at, and not what QEMU had open.
**The fix.** Each path must lead to a file that QEMU has open, or the domain is refused. See also [an exchange of names](two-images-exchange-their-names.md) and [a replacement during the move](image-replaced-during-a-move-is-swapped-in.md).
**The test.** `tests/e2e/test_domain_disks.py::test_a_path_that_leads_to_another_disk_is_refused`
