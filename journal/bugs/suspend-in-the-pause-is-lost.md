# `virsh suspend` in the pause succeeds, and the guest runs
Cause: meanwhile. State: open.

**How it showed.** `virsh suspend` was given while Gangway had paused the domain. It reported success, and the domain ran at its destination.
**What caused it.** libvirt's `qemuMigrationJobStart` lets `VIR_JOB_SUSPEND` through an outgoing migration's job, and a domain has one such job at a time. On a paused domain `qemuDomainSuspend` asks nothing of QEMU, sets no reason and sends no event.
It fails only for a guest that is asleep or gone. QEMU cannot be saved unless it is stopped, and libvirt hears of each stop. So the command can be neither refused nor kept waiting.
**What was tried.** Its only trace is that libvirt writes the domain's status file again, unchanged. In ten moves under libvirt 9.0, that file was written twice after the stop without the command, and three times with it.
That count is no proof: a balloon's or a clock's event, which QEMU may delay by a second, and a first use of the monitor write the file too. To act on it would leave a guest paused that nobody suspended, which is worse.
Left to try: `fanotify` names the thread that writes, and so tells a call from an event. A command after the root would then have to be sent on to the destination. A suspension before the pause [is kept](suspended-domain-is-resumed.md).
**The test.** `tests/defects/meanwhile/suspend_in_the_pause_is_lost.py`
