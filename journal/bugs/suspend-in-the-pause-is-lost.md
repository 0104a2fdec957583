# `virsh suspend` in the pause succeeds, and the guest runs
Cause: meanwhile. State: open.

**How it showed.** `virsh suspend` was given while Gangway had paused the domain. It reported success, and the domain ran at its destination.
**What caused it.** libvirt's `qemuMigrationJobStart` lets `VIR_JOB_SUSPEND` through an outgoing migration's job, and a domain has one such job at a time. On a paused domain `qemuDomainSuspend` asks nothing of QEMU, sets no reason and sends no event.
It fails only for a guest that is asleep or gone. QEMU cannot be saved unless it is stopped, and libvirt hears of each stop. So the command can be neither refused nor kept waiting.
**What was tried.** Its only trace is that libvirt writes the domain's status file again, unchanged. In ten moves under libvirt 9.0, that file was written twice after the stop without the command, and three times with it.
That count is no proof: a balloon's or a clock's event, which QEMU may delay by a second, and a first use of the monitor write the file too. To act on it would leave a guest paused that nobody suspended, which is worse.
`fanotify` was then tried, from outside the daemon. It names the thread that writes, and gives each version of the file. An event is written by the domain's own thread, and a first use of the monitor changes the file.
In twelve moves under libvirt 9.0 and 11.3, an `rpc-libvirtd` thread wrote it unchanged twice after the stop without the command, and three times with it. So the command can be seen, but only by that count: Gangway's own calls use the same threads, at the same time.
Left to build: that watch in the daemon, with a check of the count under each libvirt before it is trusted, and a message that suspends the guest at its destination, for a command after the root. A suspension before the pause [is kept](suspended-domain-is-resumed.md).
**The test.** `tests/defects/meanwhile/suspend_in_the_pause_is_lost.py`
