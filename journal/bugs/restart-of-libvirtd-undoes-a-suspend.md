# A suspend during a move is undone if libvirtd restarts
Cause: meanwhile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `f20c487` first describes it.
**How it showed.** A domain was suspended in the last rounds of its move, and the source's libvirtd was killed. The domain ran again when libvirtd returned.
**What caused it.** libvirt resumes a domain whose migration it ends. Gangway suspends it again, but only if it could ask for its state and suspend it just then.
**The fix.** The attempt remembers a suspend that its watch has seen. If libvirtd fails, the domain's hold says that a suspend is owed, and it is made when libvirtd is back. The guest runs for that moment.
If the watch, which looks every 50 ms, finds libvirtd dead, it asks QEMU itself, whose monitor is free then (`guest/libvirt/run_state.h`). QEMU says "paused" only after a `stop`, and the attempt knows whether it has asked for one.
So a guest that nobody suspended is never left paused. libvirt's status file would not do: it gives QEMU's own stop the same reason. It costs at most 2 s in the abort, if libvirtd hangs or is back already.
An independent tester then found that a libvirtd which gets SIGTERM resumes the guest itself before it ends. So the attempt also hears QEMU's `STOP` on the job's connection, which Perform reads all the time. The watch's connection would not do: libvirt's library drops what it has not read when a write fails. A stalled daemon finds the event too. It costs two calls of libvirt for each attempt.
The watch now writes the suspend into the hold as soon as it sees it. So the next daemon makes it again too, and gives a `notice` event.
**What is left.** If the daemon dies before its watch has looked, nothing tells of the suspend. Once QEMU may stop the guest by itself, a `STOP` proves nothing, and only the watch and the monitor count. QEMU also forgets the suspend once it begins to save the devices, which is [the pause](suspend-in-the-pause-is-lost.md).
**`virsh migrate` [has it too](../libvirts-own-faults.md).** There any failure undoes a suspend from any time in the migration.
**The later fix.** [Perform is no longer run](../no-stream.md), and libvirt resumes nothing when a job ends before it. All of the first fix is deleted.
**The test.** `tests/e2e/test_domain_late_commands.py::test_a_suspend_in_the_last_rounds_outlasts_the_daemon`, and the scripts `tests/defects/meanwhile/suspend_*`
