# A suspend is undone if an idle KVM guest has run only briefly
Cause: meanwhile. State: fixed.

**Found by.** The first test of KVM's clock, before any release had this code.
**How it showed.** The destination's daemon died after Finish. An administrator resumed the domain, and suspended it a few milliseconds later. The next daemon resumed it, in one run of two.
**What caused it.** The daemon took a count of no exits for proof that the guest had never run. Most likely its processor was halted throughout, and so made none.
**The fix.** The daemon [compares QEMU's own clock](../no-stream.md#whether-an-arrival-has-run), as without KVM.
**The test.** `tests/kvm/test_clock.py`.
