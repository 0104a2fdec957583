# Moving the definitions of shut-off domains

## The problem

A drain left shut-off domains behind, and nobody could start them while their hosts were off. By hand it takes `dumpxml`, `define` and `undefine`,
which loses the autostart, the firmware variables and the TPM, and leaves two definitions or none if it is interrupted.

## Options

These were weighed by reading the code. Only the last was built.

| option | verdict |
|---|---|
| Start the domain paused, move it, and stop it | It needs no new protocol. But a crash leaves a domain active that its owner had stopped, and it needs memory at both ends |
| The coordinator defines it at one host and undefines it at the other | A second commit protocol, with its own recovery, and nothing to stop `virsh start` in between |
| **A move without a process** | The record, the move files, the start hook, the handover and `next_step()` apply as they are |

`next_step()` did not change. A destination that has the handover and no process already syncs, and reports that the domain has ended.
For a domain that was shut off from the start, the ledger takes that report for its arrival, and commits. The source's check is skipped, as after a reboot.

These moves are indexed apart from the drain's others, so the counts of guests, pauses, losses and resends, and `--return`, never see them.

## What QEMU does for a running domain

- **It carries the firmware variables and the TPM.** Here the files are sent. The destination writes them as root, so it takes only libvirt's own places, and overwrites nothing.
- **It has the disks open**, which shows their backing chains. A definition need not name those, so the images' headers are read.
  A local copy of a base image is compared in full only between two QEMUs. A sample would let a guest boot on other data, so here every layer must be the same file.

## What failed

The first version chose its domains from the inventory, which may be seconds old. A drain that began just after a daemon's restart ended without its one domain.
The drain now looks again at the lists that it fetches before it ends.

## Commands at the source in mid-move

A change before the handover aborts the attempt. One after it succeeded, and was lost: 18 of 54 random commands in one check. We had believed that a shut-off domain can have no job.
A test that was to show the same loss under `virsh migrate --offline` proved us wrong: its `virsh desc` waited for the migration.

| option | verdict |
|---|---|
| Send the late change after the domain | It may have been started or changed there by then |
| Hold a job, end it, and undefine | The commands that waited would get in between |
| **Hold a job, and let Confirm undefine** | Built. Those that waited find no domain, and fail |

The job begins with the source's last look before the handover, and ends with the verdict. `virsh define`, and so `virsh edit`, waits for no job, and is still lost under both tools.
The job also ends with either daemon, and an event then reports what it can see.

## Why it is off by default

Hosts usually come back within the hour, and nothing returns a definition. For the same reason a roll does not offer it.
