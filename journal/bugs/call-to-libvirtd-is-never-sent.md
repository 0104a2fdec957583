# A call to libvirtd is never sent, and a move stalls
Cause: stalls. State: fixed.

**Found by.** CI, in which `test_a_direct_read_that_begins_after_the_quiet_stop_lands_in_the_pause` failed once. The test was right, and is unchanged.
**How it showed.** A move was aborted with "limiting its pause: libvirtd did not answer in 20.0 s", although libvirtd was idle and the guest ran. As QEMU ended the migration it waited for the read that the test held, so no later attempt began.
**What caused it.** Of the threads that share a connection, one sends and reads for all. Before 10.0, libvirt's library wakes that thread with `g_main_loop_quit()`, which does nothing if the thread is just about to wait.
The new request then stays unsent until libvirtd says something. Beside a migration's Perform, which lasts until the pause, that may be never. Each event on the job's connection opens that gap, and one comes just as the limit is set. The call that pauses the guest could be lost in the same way.
**The fix.** A call that has waited for 50 ms beside another asks for libvirtd's version on the same connection, and again at intervals that double up to 1 s. That request takes the lost one along.
**Its cost.** A few small requests for each slow call. At most 16 are unanswered on a connection. libvirtd may now log "Client hit max requests limit" when it is busy.
**The test.** `Connection.ACallIsSentWhileAnotherWaitsForItsAnswer` holds the waiting thread in that gap. With a preloaded library that does the same in `gangwayd`, the test above failed as in CI, and passes with the fix.
