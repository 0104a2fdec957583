# An abort removes the last copy of a disk
Cause: deleting. State: fixed.

**Found by.** A developer, by reading.

**How it showed.** The source lost power just before the handover, and never came back. The destination had whole copies of the disks, and removed them as the move was aborted.

**What caused it.** A loser waited for its keeper only after a return or an award. With shared disks it has nothing else that the keeper lacks.

**The fix.** A destination keeps local disks until the source has asked for the verdict. `vm settle --accept-old-disks` can give them to it meanwhile.

**The test.** `test_a_whole_copy_outlasts_an_abort_until_the_source_is_back`
