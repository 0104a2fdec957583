# A command succeeds on the source's copy while its daemon is down
Cause: arrival. State: partly fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `2f97f6e` first describes it.
**How it showed.** The source's daemon died between the handover and the commit. `virsh desc --live` there succeeded, and the guest never had the change.
**What caused it.** Only a job keeps commands out, and that ends with the daemon's connection or with libvirtd.
**The fix.** libvirt ends a job when its connection's socket closes. So from the moment at which [the latch](held-copy-is-resumed-while-its-daemon-is-down.md) closes, a shell has that socket open too (`libvirt/migration/job_anchor.h`).
The command then waits for the job, and fails after 30 s or when the copy ends. The next daemon ends the copy in that same job, since a waiting command would get through between two jobs.
A first version outlived QEMU, and for ever if `run_dir` was emptied too. The holder now ends with QEMU (`test_a_spare_copy_that_ends_while_no_daemon_knows_it_leaves_no_job`).
It costs the start of one process in each pause, and `KillMode=process` in the unit, so a hook that is running outlives the daemon too.
**What is left.** No job outlasts libvirtd, except those of a post-copy migration and of a backup, which lets changes through. After its restart a command can succeed until the daemon begins another job, which it tries within 10 ms if it runs.
A holder that began jobs itself would still lose the race with a command that waits at libvirtd's socket. A changed definition is kept, with an event.
**`virsh migrate` [has it too](../libvirts-own-faults.md).** There the copy takes commands until somebody destroys it. Gangway gives a `notice` event if it finds the copy without a job.
**The test.** `tests/defects/arrival/command_succeeds_on_the_spare_copy.py`, and `tests/e2e/test_held_copies.py::test_a_command_that_waits_for_the_spare_copy_fails_though_the_daemon_restarts`.
For what is left, `tests/defects/arrival/command_succeeds_on_the_spare_copy_after_libvirtd_restarts.py`.
