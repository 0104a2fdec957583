# The source's paused copy can be resumed while its daemon is down
Cause: arrival. State: open.

**How it showed.** The source's daemon was killed between the handover and the commit. `virsh resume` there succeeded, and the domain ran on both hosts.
**What caused it.** Only a job of libvirt's keeps others from resuming that copy, and the job ends with the daemon's connection.
**What was tried.** [The next daemon begins another job](sources-paused-copy-can-be-resumed.md). Nothing holds one meanwhile.
**The test.** `tests/defects/arrival/held_copy_is_resumed_while_its_daemon_is_down.py`
