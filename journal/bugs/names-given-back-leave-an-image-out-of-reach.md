# Renamed hosts that get their names back leave an image out of reach
Cause: down. State: fixed.

**Found by.** A test that failed by chance.
**How it showed.** Both holders of an image were renamed, one after the other, and then got their old names back at once, as the log advised. The image was now listed under the new names. `vm export-image` failed, and after a loss of power the guest waited for those hosts. No file was deleted.
**What caused it.** To the store a new name is a new host. While one holder was live, the image was repaired onto the other's new name, and the old name was dropped.
**What was tried.** `ImageReplicas::choose_in` passed over every host that has unmanaged guests, as a renamed host that runs a guest has. The script then passed, twice. But no such host would get a replica again, whatever the reason for its unmanaged guest, so in a small rack a lost replica would not be made again. That risks an image in order to mend a wait, so it was not kept.
A sound fix counts a replica under a former name as the host's own. That needs proof of the name, since a host that has been taken over could claim any.
**The fix.** A daemon refuses to start under a new name while its vault has a log, and says to drain the host first (`agent/images/host_name.h`). So no disk is ever listed under two names, and no proof is needed.
**The test.** `test_a_host_is_renamed_only_once_it_holds_no_replica` in `tests/e2e/test_replicas.py`
