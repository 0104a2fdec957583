# The report counts a slow libvirtd's answer as part of a pause
Cause: answers. State: fixed.

**Found by.** An independent drain of 1,280 domains on 195 machines.
**How it showed.** A pause of 82 ms was reported as 1,024 ms, on a host whose disk stalled.
**What caused it.** The pause's end was taken when the destination's libvirtd answered the resume. That first writes its status file.
**The fix.** A thread looks every 2 ms whether Linux has run the guest's first processor (`first_run.h`). QEMU's event `RESUME` would understate a pause, since the devices start after it.
**The test.** `test_the_reported_pause_is_what_the_guest_felt_even_if_libvirtd_answers_late` in `tests/e2e/test_domain_arrivals.py`
