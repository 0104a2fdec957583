# A domain with libvirt's default SCSI controller is refused
Cause: answers. State: fixed.

**Found by.** An independent test of the data path, on libvirt 9.0 and 11.3.
**How it showed.** "has a QEMU without the device lsi", between equal hosts. So did a further SATA controller, and a virtio IOMMU.
**What caused it.** libvirt names those devices by their aliases, which `qom-list-types` does not list.
**The fix.** The destination's QEMU is also asked for `info qdm`, which has them.
**The test.** `test_a_device_that_the_destinations_qemu_lacks_is_foretold`.
