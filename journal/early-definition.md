# Defining a domain while it arrives

**The problem.** The destination defined a domain only after it had resumed. In between, the guest ran as a transient domain. A snapshot, a migration, a
stop or a full disk in that time each needed code of their own, and 13 bugs came from them. The question was whether libvirt lets the destination define the
domain inside its incoming job, and what that does to firmware variables and a TPM when the move is aborted.

## The trial

A script called the phases of the migration protocol on two libvirtds, with no Gangway. The domain was a q35 machine with OVMF and an emulated TPM 2.0.
It ran once for each case on libvirt 9.0 with QEMU 7.2, and on libvirt 11.3 with QEMU 10.0, under software emulation.

| at the destination, between Prepare and Finish | 9.0 | 11.3 |
|---|---|---|
| define | 6 to 27 ms | 5 to 21 ms |
| state, autostart flag, lists of checkpoints and snapshots | at once | at once |
| read the live XML, or the definition | at once | **waits** |
| set autostart | **waits** | **waits** |

The next table was the same on both. Each undefine had `KEEP_NVRAM` and `KEEP_TPM`, and the arriving XML had `persistent_state='yes'`.

| the move ends by | the destination's domain | variables and TPM state |
|---|---|---|
| a cancelled Finish, before or after the state was loaded | stays defined, shut off | both ends keep their files, also after the undefine |
| the end of the connection | the same | the same |
| Finish, and an undefine at the source | is defined, and starts again after a destroy | both ends keep their files |

The cancelled Finish and the closed connection left a shared file of variables and a shared TPM state in place too. "Shared" was one local directory behind two links, so libvirt did
not know that it was shared. With shared variables the move succeeded. With a shared TPM state, Perform failed on both releases, so such a domain is still refused.

## The choice

| order | against |
|---|---|
| define before Prepare | the move file must exist first, and then the hook would have to tell our Prepare from anybody's start |
| **Prepare, move file, define** | autostart and checkpoints must wait until after Finish. An abort leaves a definition, which the destination removes |
| `VIR_MIGRATE_PERSIST_DEST` | libvirt defines the domain in Finish, which is in the pause and after the handover. A failure could not abort the move. Not tried |

## Nobody asks libvirt about an arriving domain

Before each Prepare, a host looks at its other domains' disks. On 11.3 that waited for every domain that was arriving. Moves followed each other in single file, and a call
that was given up after 20 s kept later ones from that domain: 12 aborts and pauses of 1.2 s, in a drain of eight slow moves.

| option | against |
|---|---|
| keep arriving domains' XML in the daemon | it misses those that others migrate in |
| skip arriving domains | two domains that arrive together could get the same disk |
| **read libvirt's own files** in `/run/libvirt/qemu` and `/etc/libvirt/qemu` | their places and the element `<job>` are not a public interface. Gangway relied on them already |

`xml_of()` also refuses a domain whose status file shows that it is arriving, so no new caller can wait by mistake. `tests/e2e/test_libvirt_jobs.py` has both cases.

## Whether an arrival ever ran

If the new QEMU is gone and has certainly never run, the source's copy may resume. libvirt's hook used to note that as the domain stopped. Now the hook only looks for the
move file, so the daemon keeps a note that says "never ran" until just before Finish. Two things keep the doubt short:

- The job gets an anchor first. Otherwise a daemon that was killed between the note and Finish made libvirt destroy the domain, with no proof left.
- The daemon waits until libvirtd answers. At first it did not, and two fault tests lost a guest whose Finish was only queued at a stalled libvirtd.

If both the daemon and that QEMU die after Finish has begun, the domain counts as having run, and ends up shut off at the destination. The old hook could still tell, until Finish ended.
libvirt's reason for the stop is no proof: "crashed" is also that of a guest that ran, and "failed" that of a start which the hook refused.
