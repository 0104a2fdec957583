# The dry run accepts a pause that no domain can meet
Cause: answers. State: open.

**Found by.** An independent reader of the manual.
**How it showed.** The dry run passed `--max-pause 5ms`. The drain then had 14 aborts in 46 s.
**What caused it.** The only floor was the 2 ms of a handover. It left out the work of libvirt and QEMU.
**The fix.** None. We tried a floor of 10 ms for domains. The [median pause](../cost-of-a-move.md) was 60 ms at best, and a tiny domain on busy cores took 163 to 218 ms.
A floor must be far below that, so that no faster host is refused, and so it missed most limits that are too short. It also kept the test of a suspend before a late pause from setting its case up. We undid it.
**The test.** `tests/defects/answers/dry_run_accepts_a_pause_that_no_domain_can_meet.py`
