# `virsh suspend` in the pause succeeds, and the guest runs
Cause: meanwhile. State: open.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `02284c2` first describes it.
**How it showed.** `virsh suspend` was given while Gangway had paused the domain. It reported success, and the domain ran at its destination.
**What caused it.** libvirt's `qemuMigrationJobStart` lets `VIR_JOB_SUSPEND` through an outgoing migration's job, and a domain has one such job at a time. On a paused domain `qemuDomainSuspend` asks nothing of QEMU, sets no reason and sends no event.
It fails only for a guest that is asleep or gone. QEMU cannot be saved unless it is stopped, and libvirt hears of each stop. So the command can be neither refused nor kept waiting.
**What was tried.** Its only trace is that libvirt writes the domain's status file again, unchanged. In ten moves under libvirt 9.0, that file was written twice after the stop without the command, and three times with it.
That count is no proof: a balloon's or a clock's event, which QEMU may delay by a second, and a first use of the monitor write the file too. To act on it would leave a guest paused that nobody suspended, which is worse.
`fanotify` was then tried, from outside the daemon. It names the thread that writes, and gives each version of the file. An event is written by the domain's own thread, and a first use of the monitor changes the file.
In twelve moves under libvirt 9.0 and 11.3, an `rpc-libvirtd` thread wrote it unchanged twice after the stop without the command, and three times with it. So the command can be seen, but only by that count: Gangway's own calls use the same threads, at the same time.
libvirtd's own log was tried next, from outside the daemon: `virt-admin` set the filter `1:conf.virdomainjob` and a second output. In three moves under libvirt 9.0 it named each suspend, with its domain and after the check of rights, and needed no count of writes.
It is not used. It changes the site's logging in each move, and a daemon that dies leaves that so. A file then grows without a bound (12 KB in each of those runs), and a pipe would hang libvirtd while the daemon is stalled.
**Why seeing it is not enough.** In the move without the command, the job lasted 0.5 s. In another, about 0.3 s of it came after the guest had resumed at its destination. A command in that part reports success while the guest runs and writes elsewhere, whatever Gangway does afterwards.
Keeping libvirt's ordinary job busy would make the command wait, but Perform and the end of the copy each need that job, and a waiting command may get it first. Only libvirt can close this, by refusing a suspend of a domain that a migration has paused.
A suspension before the pause [is kept](suspended-domain-is-resumed.md).
**`virsh migrate` [has it too](../libvirts-own-faults.md).** There is no event, since libvirt shows nothing.
**The test.** `tests/defects/meanwhile/suspend_in_the_pause_is_lost.py`
