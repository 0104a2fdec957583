# A refusal lists three possible causes, and advice omits `--stays-off`
Cause: answers. State: fixed.

**Found by.** A review from an operator's point of view.
**How it showed.** A guest's hosts were "unreachable, short of disk or of live neighbours, or had just failed", when their disks were full. For a dead host the report named `confirm-off`, and only afterwards `--stays-off`.
**What caused it.** Each text was written for several cases at once.
**The fix.** The plan names each host with its own cause. The first advice for a silent libvirt host names `--stays-off` too.
**The test.** `ARefusalNamesWhatHoldsUpEachHost` in `tests/integration/control/answers_test.cc`. The advice has no test.
