# Whose a domain is

Gangway's own guests exist because the ledger says so: an agent ends any process that the record does not name, and restarts one
that has gone. For a domain both rules are wrong. The first destroys what an administrator has started, and the second undoes `virsh shutdown`.

## A record only while it runs

| option | why not |
|---|---|
| a record for every defined domain | One domain is often defined on several hosts, and an inactive one needs nothing from a drain. "Safe to switch off" lists those from libvirt itself |
| libvirt's events | They are lost whenever either daemon restarts, so a full comparison is needed anyway. A list twice a second, and each domain's XML every 5 s, is the only path |
| restart a domain whose QEMU died | A host cannot tell a crash from `kill`, or from a `virsh destroy` that it did not see |

Taking up has two steps, FOUND and RUNNING. A request that arrives after the domain has gone then makes only a record that its host
removes, and that is never restarted.

Every control host watches every key, and a host's calls cross its uplink. So the XML is compressed, and kept under a key that the watch leaves
out. It is read once for each move, by the destination, after the handover. The record has only what placement needs, and hosts are not sent that.

Labels are written into the domain's metadata, and not into the ledger, where a stop and a start would lose them.

## Autostart after a loss of power

libvirt starts such a domain before any daemon can ask the ledger.

| option | why not |
|---|---|
| clear the autostart before each handover | It covers moves, but not a host whose domains were restarted elsewhere |
| take autostart over, for all domains | It changes what `virsh dominfo` says, and what happens without Gangway |
| a systemd unit that runs before libvirtd | It must edit libvirt's links, and socket activation can overtake it |
| **a libvirt hook that refuses** | Chosen. It needs only two files: a note on the disk, and a permit that ends with the boot |

The price is that a rebooted host's domains wait for the control plane.

## Which host could run it

Asking each host about each domain is 1,280 times 1,216 questions for two racks. Instead a domain is a list of needs, such as a bridge or a
storage directory. A fleet has few distinct ones, and each host is asked for each once. The order carries a digest of the domain that was judged, and
the source aborts if it has changed. The migration runs with libvirt's `UNSAFE` flag, so this is the only check that a disk is shared.

## What the simulator and the fault tests found

The first version passed its end-to-end tests. Then 14 of 200 seeds of `--domains` failed, and 10 more in the next 6,500.

- **A stale definition outlived the record that condemned it.** A source was off, and meanwhile the domain was stopped at its new host. The source
  then found no record, and could not tell that from a lost store. The handover now writes a `Leftover`, which the source removes.
  At first it was named after the guest, and a namesake overwrote it.
- **A take-up was carried out twice.** It expected only that the guest had no record, and that was true again after the domain had left. The new
  record named an old instance. The ledger now chooses the instance, and the transaction also writes a key of its host.
- **The only definition was deleted.** Others migrated a domain back to a source that had not yet undefined it, and stopped it there. A host now undefines
  only the file that the ledger has seen. Any other only loses its autostart.
- **A definition was written twice**, by a daemon that died just after the first time, and the second overwrote an edit.
- **A source kept its definition and autostart**, in two of 90 faults on real libvirt. libvirt still listed the dead copy as active, and the agent took it
  for somebody else's. Now only the watcher, which sees the domain settled, can say that.

A wrong guess: undefining before destroying, so that nobody could start the domain in between. Undefine waits for the migration's job, which only the destroy ends.

## Hangs, and a redirect

`tests/libvirt/stalls` stops libvirtd or QEMU, at either end and in three phases, or lets no new QEMU start. In all 14 cases the drain ended by
itself, within 150 s, and the next drain left one running copy. A redirect left nothing at the first destination, and sent no page twice.

- **A drain blamed the wrong host.** With the source's QEMU stopped it said only that every destination had "just failed to take it". It now adds the last attempt's error.
- **A source's libvirtd that hangs in the pause keeps the domain paused** for as long as it hangs: 127 s here. Going round libvirt to QEMU's monitor was not tried.
- The first run failed 5 cases through the test's own faults. The lab's TCP client gave up after 120 s on a guest that the fault had stopped for longer.
  And the audit read a report from before a commit that followed the drain's end.

The package's check found, in one run of two, that `gangway doctor` reported a problem just after the restart of libvirtd that it had advised. The first
call had found the old connection broken. That call is now repeated, and three more runs passed. No test forces that order of events.

## The campaigns, on a loaded machine

| commit | run | result |
|---|---|---|
| `adc4bdc`, with the change below | `tests/libvirt/all-faults` | 180 of 180 passed |
| `efaa971` | `tests/libvirt/backports` | 26 of 27 passed. The other needs SPICE, which the unpacked QEMU lacks; it now leaves that out there |
| `efaa971` | `make demo-libvirt`, at a load of about 130 on 32 cores | 17.4 s, the audit passed; 6 aborts, and pauses of up to 467 ms where the limit is 300 |
| `98a69ac`, with the change below | `tests/libvirt/backports` | 28 of 28 passed |
| the same | `make demo-libvirt`, at a load of about 200 | it drained with no abort, but was stopped after 100 s, before its audit |
| the same | `make demo-libvirt`, at a load of about 100 | 6.2 s, 1.04 times the floor, no abort, pauses of up to 130 ms; the audit passed |

A forged record with the UUID of a running neighbour harmed nothing, but waited in the state `booting` until it could replace that neighbour's definition. It now fails.

## Known limits

- A host that ran a domain once knows its UUID. It can then keep that domain from being restarted, by claiming to run it too.
- Storage is compared by what the kernel calls it. Two names for one NFS server look like different storage.
- Hooks run only at the source, and not for restarts.
