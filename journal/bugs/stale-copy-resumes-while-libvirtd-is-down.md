# The source's copy is resumed after others ran the arrived one, if libvirtd missed its end
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `157e594` first describes it.
**How it showed.** The destination's daemon died just after Finish, and an administrator resumed the domain. libvirtd and then QEMU died. The daemon returned first, and sent the guest back to its source's older copy.
**What caused it.** The hook noted an end that others could have caused, and its silence was taken for "never ran".
**The fix.** Once Finish has been called, a domain may have run unless the hook has noted that it ended inside its job. The daemon waits for libvirtd, so that the hook has its turn.
It costs a reboot if the hook is missing just then.
**The test.** `tests/e2e/test_held_copies.py::test_a_domain_that_others_ran_does_not_go_back_though_libvirtd_missed_its_end`
