# A flattened disk shows its old base again
Cause: disks. State: open.

**Found by.** An independent review of the checks of next boots and settled definitions.
**How it showed.** `qemu-img convert` had flattened a disk under its name, and its base still existed. The domain was settled, with the right file, on a host with an older definition. The guest read the base's data where it had written zeros.
**What caused it.** `update_chain()` keeps a `<backingStore>` whose file exists, although the image's header names none.
**The test.** `tests/defects/settle/flattened_disk_shows_its_old_base_again.py`
