# Data that is committed into a copied base is lost
Cause: disks. State: fixed.

**Found by.** An independent review.

**How it showed.** `qemu-img commit` ran on a shut-off domain's disk after its backing file had been copied. The drain succeeded, and the destination had the old backing file under the emptied disk.

**What caused it.** Each file was checked only until its own copy ended. Only written disks were checked again before the handover.

**The fix.** The source keeps each read-only file open, and checks all of them when the destination asks whether the definition is unchanged. A running guest's move checks them in its pause, since its next boot may have files that no QEMU has open.

**The test.** `test_data_that_is_committed_into_a_base_after_its_copy_is_not_lost`, `test_a_commit_into_the_base_of_a_next_boot_is_not_lost`
