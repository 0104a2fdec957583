# A move puts another file at the path of a disk
Cause: disks. State: fixed.

**Found by.** An independent review.
**How it showed.** In an independent review, an image was replaced in a move's last rounds, and the domain destroyed. The old image was at the path again, so the next start would not boot the restored one.
A later move, with no fault, gave the path of the running guest's disk to the file that the first had set aside.
**What caused it.** An image was put back even for a QEMU that had ended, and the other file got its path again only once QEMU had opened the image. Any file with the name for one that is set aside was taken for this attempt's.
**The fix.** Nothing is put back for a QEMU that has ended, or that writes to the other file already. The source undoes it if QEMU ends just then. An attempt first gives another name to a file that an earlier one has left.
**The test.** `tests/e2e/test_domain_leftovers.py::test_the_image_of_a_domain_that_is_destroyed_in_its_move_is_not_put_back`, and `tests/e2e/test_domain_leftovers.py::test_what_an_earlier_move_has_left_beside_an_image_does_not_take_its_place`
