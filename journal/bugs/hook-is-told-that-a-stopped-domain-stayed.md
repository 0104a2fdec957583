# The hook is told that a stopped domain has stayed
Cause: answers. State: fixed.

**Found by.** An independent review of the clients and the operator's tools.
**How it showed.** A domain was stopped with `virsh destroy` during its move. `after_move` got `GANGWAY_OUTCOME=stayed`.
**What caused it.** The hook ran as soon as the move had ended. The host reports that the domain has gone only after that.
**The fix.** The hook also waits while the record says that the domain runs here, and this host has no live QEMU of it. After 10 s of that it is told `stopped`: a tester found that a full `/etc/libvirt` made it wait for ever. Another found that a running domain which the daemon could not adopt then counted as stopped. It no longer does.
**The test.** `tests/defects/meanwhile/hook_is_told_that_a_stopped_domain_stayed.py`, and beside it `hook_waits_for_a_full_disk.py` and `hook_is_told_that_an_unadopted_domain_stopped.py`
