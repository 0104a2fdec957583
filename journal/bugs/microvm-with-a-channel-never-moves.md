# A microvm with a channel and very few devices never moves
Cause: stalls. State: fixed.

**Found by.** An independent check of the move without QEMU's stream.
**How it showed.** A `microvm` with `virtio-serial` and `ports='2'` aborted each attempt, with "QEMU had gone on from its save". It ran on at its source. With the default number of ports it moved.
**What caused it.** QEMU was held by an empty FIFO of one page, which devices of under 4 KiB do not fill. A channel could then change the memory, so the source refused.
**The fix.** The FIFO [starts full](../no-stream.md#holding-qemu).
**The test.** `test_a_machine_with_a_channel_and_less_than_a_page_of_devices_is_held_too` in `tests/e2e/test_domain_jobs.py`.
