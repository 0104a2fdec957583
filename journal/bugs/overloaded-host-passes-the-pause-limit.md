# An overloaded host passes the limit of a pause
Cause: stalls. State: open.

**Found by.** The benchmarks.
**How it showed.** On hosts with a quarter of a core, about 5% of pauses were late.
**What caused it.** Cancelling a pause takes the daemon, libvirtd and QEMU, which are short of the same cores.
**What was tried.** [Fewer moves on a starved host, and turns for their pauses](../overload.md#a-quarter-of-a-core). Neither helps if the overload begins in the pause, or before a host knows of it. Only cores that the site reserves would.
**The test.** `tests/defects/watch/overloaded_host_passes_the_pause_limit.py`
