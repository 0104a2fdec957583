# `image prune` deletes the image of a guest whose process has just died
Cause: deleting. State: fixed.

**Found by.** An independent review of the operator's tools.
**How it showed.** An emulated guest's process died. A prune before its host had reported that deleted its image, and the guest was rebooted and not restored.
**What caused it.** The prune asked only whether the guest's host answers.
**The fix.** It asks each host which instances it is running at that moment, and prunes only those (`control/fleet/roll_call.h`). `AskLastWork` has one more field.
**The test.** `tests/defects/deleting/prune_deletes_the_image_of_a_dead_guest.py`, also with `named` and `quick`
