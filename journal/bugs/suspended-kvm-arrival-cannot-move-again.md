# A KVM domain that has arrived suspended cannot move again
Cause: stalls. State: fixed.

**Found by.** A reading of QEMU's source.
**How it showed.** The drain refused it until it had run. 0.2.0 had moved it, and QEMU then set its clock back.
**What caused it.** QEMU replaces a clock that it has loaded, if it saves the devices before it has ever stopped the guest.
**The fix.** The daemon [sets the flag](../no-stream.md#kvms-clock) by which QEMU keeps that clock. It refuses the domain only if QEMU's record has an unknown form.
**The test.** `tests/kvm/test_clock.py`.
