# Testing domains that are owned only while they move

## The problem

The tests of faults demanded that a domain *runs* afterwards, and Gangway's restarts made that so. With the restarts gone, a domain
may rightly be shut off. A test that merely allowed that would also pass if the domain had no definition, two, or one that nobody can start.

## What is demanded

| question | options | chosen |
|---|---|---|
| Can it be started? | ask Gangway; look for move files; run `virsh start` | `virsh start`, on *every* host that has power and the definition. So a fence that fails shows as a second copy |
| Who booted it? | anybody, after a loss of power | only that command, or autostart on a host that has rebooted |
| Where is it defined? | ask libvirt; read its folder | the folder, which can be read while the host is off |
| Is a lost host fenced? | let it return | it returns with its daemon down, and the domain has no disk. A daemon or a disk's lock could each hide a missing fence |
| Was it synced? | `/etc/libvirt` was on the lab's own disk, which loses nothing | `system_disk` gives it an ext4 that drops unsynced writes |

`system_disk` is off by default, since most tests define a domain or write a hook and do not sync that. `all-faults` turns it on.

Many tests held a move before its commit by killing the mirror, for which a domain no longer waits. Pausing the store would also keep the source
from learning anything. So they kill the destination's daemon as the guest resumes. Others stopped a daemon after Finish with a FIFO in
the place of one of its notes. They now swallow its call at libvirt's socket, which does not depend on Gangway's files.

## What the tests found in the new design

| symptom | cause |
|---|---|
| In a fleet with only domains, no host noticed an empty or older store | A host kept no mark until the store had a guest's record |
| `vm settle` could lead to a second copy (by reading) | A keeper removes its move file before it says so |
| `virsh autostart --disable` succeeded in a move, and was undone | The source had cleared autostart, so the command had nothing to do |
| A guest that had never run at its destination lost its paused copy | Its note was changed before libvirtd had answered |
| A drain was "safe", with status 0, though its source had died with the domain | A host that is confirmed off counted as empty |
| A domain that died as it arrived had no event | The restart used to write it |
| A source that lost power left a link to a disk for good | The restart used to remove it |
| A host without `libvirt_uri` was never safe | Its empty list was sent as no list |
| A source retried 70 times a second while its libvirtd hung | Each reminder began another chain of retries |

## A guest that never boots

About one lab in ten with sixteen guests of two processors never came up. We booted that guest 400 times under QEMU 10.0 alone, with no libvirt, probe
or daemon. One boot hung. Both processors were idle. Processor 0's APIC had the timer's vector both in service and pending, so it could take no more
timer interrupts, and after 21 s Linux said "Possible timer handling issue". So the end of one interrupt was lost under multi-threaded emulation. We did not find where.
The known race on processor 0's `hflags2` was our first guess, but nothing in the registers points to it.

A kernel option could not be shown to help without thousands of boots. At first the lab reset a guest that printed that line before its first check.
A later lab hung without meeting that rule, and its console was not kept. So the lab now resets any such guest that makes no check for 90 s while the lab starts, and prints the end of its console.

**That was no cure.** With the reset in place, three of six labs of `domains.toml` on an idle machine still had a guest that did not boot. In later runs, one guest's console was still empty after 45 s. [The cause](boot-hang.md) was found later.
