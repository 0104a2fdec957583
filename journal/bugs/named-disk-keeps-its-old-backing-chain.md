# A rightly named disk keeps its old backing chain
Cause: disks. State: fixed.

**Found by.** An independent review of the recovery from a lost host.
**How it showed.** At the destination a disk was committed, and got a new overlay of the old name. That host was lost. `vm settle` was given that overlay, and the guest read data that it had overwritten.
**What caused it.** `set_disks()` changes nothing if the named file is the definition's own. libvirt prefers the definition's old `<backingStore>` to the image's header, and nothing compares the two. `stack_on()` copies the old chain too.
**The fix.** Where a qcow2 layer's header names another file that exists, the header counts.
**The test.** `tests/defects/settle/named_disk_keeps_its_old_backing_chain.py`
