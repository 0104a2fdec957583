# An abort while QEMU stops the guest leaves it paused for good
Cause: paused. State: fixed.

**Found by.** A trial of `gangway roll` on libvirt 9.0 with QEMU 7.2, in which the destination was cordoned while a breakpoint held QEMU's stop.
**How it showed.** QEMU stayed in "cancelling". When it had been freed by hand, Gangway suspended the domain, as if its user had.
**What caused it.** Gangway aborted the job if Perform outlasted its broken stream by a second. That abort waited for QEMU's main lock. It seems to get it just as QEMU lets go of it to wait for the leave to switch over, which then never comes. Without its last pass over memory, QEMU's own stop also looks like a suspend.
**The fix.** Gangway first waits until QEMU answers. QEMU then finds its stream broken, and needs no abort.
**The test.** `tests/e2e/test_tiny_domains.py::test_a_move_that_is_aborted_while_qemu_is_slow_to_stop_the_guest_lets_it_run_on`
