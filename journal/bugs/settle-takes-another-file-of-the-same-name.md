# `vm settle` takes another file of the same name for the guest's disk
Cause: disks. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** A host had an old copy of the storage at the same path, and a move to it was refused. `vm settle --on` that host exited with 0, and the guest booted from the copy.
**What caused it.** `settle_definition()` checks that the path exists and is allowed. It does not check the domain's needs, which have the storage's identity. `definition_for_verdict()` drops them.
**The fix.** A verdict that may be overruled keeps it, and a third host must match it.
**The test.** `tests/defects/settle/settle_takes_another_file_of_the_same_name.py`
