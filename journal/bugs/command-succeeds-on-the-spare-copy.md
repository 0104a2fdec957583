# A command succeeds on the source's copy while its daemon is down
Cause: arrival. State: open.

**How it showed.** The source's daemon died between the handover and the commit. `virsh desc --live` there succeeded, and the guest never had the change.
**What caused it.** Only a job keeps commands out, and that ends with the daemon's connection or with libvirtd.
**What was tried.** QEMU itself refuses only the resume, by [the latch](held-copy-is-resumed-while-its-daemon-is-down.md). A second process that keeps the job would cover the daemon's death but not libvirtd's; it was not built. A changed definition is kept, with an event.
**The test.** `tests/defects/arrival/command_succeeds_on_the_spare_copy.py`
