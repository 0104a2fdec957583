# A move fills the unplugged part of a virtio-mem device in huge pages or a private memfd
Cause: deleting. State: fixed.

**Found by.** An independent test of the data path.
**How it showed.** A domain of 32 MiB with an empty device of 512 MiB took all 128 MiB of its host's huge pages. Its move failed, and a neighbour could no longer start. With a private memfd, the move filled 2 GiB at each end.
**What caused it.** Only anonymous memory and shared tmpfs had holes. Reading any other hole allocates it.
**What was rejected.** The page tables alone: `pagemap` shows a huge page as absent while the kernel migrates it, and a shared file may have pages that QEMU has not mapped. QEMU's word alone: a destination calls everything unplugged until it has loaded the devices, so its sweep would see no stray write.
**The fix.** Such a page is a hole if it is not mapped, and the device's own bitmap in QEMU's heap says that it is unplugged. If that bitmap is not found, all is read as before.
**What it costs.** A destination now allocates plugged huge pages of zeros only when it has loaded the devices, in the pause. That was not measured.
**The test.** `tests/integration/libvirt/virtio_mem_test.cc`, and `tests/defects/memory/move_fills_unplugged_*.py`
