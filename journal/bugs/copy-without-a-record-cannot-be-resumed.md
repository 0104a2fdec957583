# The administrator cannot resume a source's copy whose record is lost
Cause: arrival. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** An empty store was accepted between a handover and its commit, and the source's daemon ran throughout. Its copy was never reported as unmanaged, and nobody could resume it.
**What caused it.** The move's own job was still there, so the daemon could not begin the one in which it opens [the latch](held-copy-is-resumed-while-its-daemon-is-down.md).
**The fix.** It opens the latch in the move's job, and then drops that job without Confirm, which would resume the copy. For the same reason a cancellation now first ends the job that was begun after a restart of libvirtd.
**The test.** `tests/e2e/test_latch.py::test_a_copy_whose_record_is_lost_is_left_to_the_administrator`
