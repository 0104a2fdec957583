# Asking whether an arrival has run sets a KVM guest's clock back
Cause: memory. State: fixed.

**Found by.** A reading of QEMU's `hw/i386/kvm/clock.c`, before any release had the probe.
**How it showed.** With the same commands on a bare QEMU under KVM, the guest's clock went from 3.07 s to 0.05 s. Software emulation has no such clock.
**What caused it.** A restarted daemon saved the devices of a loaded copy, to read its clock. QEMU then replaces the loaded `kvmclock` with the new process's.
**The fix.** Under KVM the daemon counts the processors' exits, and saves nothing. A suspended arrival, whose next move would do the same, is refused until it has run.
**The test.** None yet reads the clock.
