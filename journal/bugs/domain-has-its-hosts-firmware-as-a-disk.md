# A domain may have its new host's firmware as a disk
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `4be10ab` first describes it.
**How it showed.** The check accepted `/usr/share/OVMF/OVMF_CODE.fd` as a read-only disk or a kernel. By its source, libvirt gives such a file to QEMU's user, and never takes a read-only disk back. It also accepted `/dev/urandom` as a disk, whose digest would never be finished.
**What caused it.** One list said what may be read, for whatever purpose.
**The fix.** Those files may only be a loader, a template of variables or a source of random numbers, unless `guests.allow` names them. The dry run does not foresee this refusal.
**The test.** `tests/unit/guest/libvirt_access_test.cc::TheHostsFirmwareIsNeitherADiskNorAKernel`
