# A suspended UEFI domain leaves its variables in the drained rack
Cause: boot. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** After a drain and a stop, the guest had blank variables.
**What caused it.** QEMU writes them to the new file only when the domain first runs there.
**The fix.** A suspended domain's device state carries the file, about 128 to 540 KiB before compression. The destination writes it once the ledger has decided. A local file in the qcow2 format (libvirt 9.2 and later) cannot be written that way, so such a domain is refused while it is suspended.
**The test.** `tests/e2e/test_domain_definitions.py::test_a_suspended_domain_takes_its_firmware_variables_along`
