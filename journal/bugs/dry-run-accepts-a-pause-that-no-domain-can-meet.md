# The dry run accepts a pause that no domain can meet
Cause: answers. State: fixed.

**Found by.** An independent reader of the manual.
**How it showed.** The dry run passed `--max-pause 5ms`. The drain then had 14 aborts in 46 s.
**What caused it.** The only floor was the 2 ms of a handover. It left out the work of libvirt and QEMU.
**The fix.** The dry run and the doctor call a limit below 10 ms an obstacle for a domain. The drain itself still tries. A limit between that and what the hosts need still passes the dry run.
We first had the hosts refuse such a limit. The [median pause](../cost-of-a-move.md) was 60 ms at best, and a tiny domain on busy cores took 163 to 218 ms.
A floor must be far below that, so that no faster host is refused, and so it missed most limits that are too short. It also kept the test of a suspend before a late pause from setting its case up. We undid that.
The pauses of earlier moves are no floor either: a move under a generous limit stops its rounds early, and so pauses for longer than it needs.
**The test.** `tests/defects/answers/dry_run_accepts_a_pause_that_no_domain_can_meet.py`
