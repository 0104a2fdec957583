# libvirt in the lab

The lab had to run domains as a fleet does, and to judge their moves without asking Gangway. [The guide](../docs/lab-libvirt.md) says what it does now.

## A libvirtd for each host

A host needs its own name and folders, and nothing that outlives a process. So there is no lasting namespace. A script makes a new one,
with the same bind mounts, for each program that it starts. That also suits a disk that is mounted again after a loss of power.

The hosts of a rack share a network namespace. Two libvirtds there would both choose the tap name `vnet0`, and one would delete the other's.
Fixed names would collide when two copies of a domain are in one rack, as after an abort. So each host's domains have a namespace of their own.

libvirt probes QEMU again at every call if `/dev/kvm` works for the probe and not for QEMU's user. A host without KVM now
has a `/dev/kvm` that nobody can open, and all hosts share the first one's results. A lab with two domains starts in 13 s.

## The probe

`<qemu:env>` taints a domain, and a wrapper changes its `<emulator>`. libvirtd passes its own `LD_PRELOAD` on, which changes neither. The
probe hashes every block that migrates. As a check of the probe, a suspended domain that `virsh migrate` moved had the same hash at both ends. A running one
did not, under QEMU 7.2, which is known to lose pages under software emulation.

## Faults in each phase

The phases are reached from outside: by gates in the probe, by stopping the destination's QEMU, by stopping the store's majority, and by slowing
the destination's disks. Each case runs with a writable disk and without. QEMU's lock on a disk can hide a second copy, and can also keep an aborted source from resuming.

What the tests found:

| case | what happened |
|---|---|
| no fault, on the way back | "Safe to switch off" was said while the source still had the definition and its autostart |
| no fault, 512 MiB or more | QEMU stopped the guest by itself in its first pass, so no such domain ever moved. All other tests had 256 MiB or less |
| the source's libvirtd or QEMU is killed after the pause | the source kept the definition and its autostart for ever |
| the destination's agent is killed inside Prepare | a paused domain stayed there for ever |
| the destination's QEMU is killed while the decision is in flight | the healthy copy at the source was destroyed, and the guest was left shut off |

One expectation was the test's mistake. If the destination loses power while the decision is in flight, nobody can know that it did not run the guest, so a reboot is right.

## Against `virsh migrate`

libvirt 9.0 cannot compress a parallel migration, so both ways run on libvirt 11.3 and QEMU 10.0. At first `virsh migrate` took 42 s for four small guests.
We suspected the probing of QEMU, and then the making of Diffie-Hellman parameters. The guests had in fact moved after 2 s. libvirt then waits until the
source's QEMU has been reaped, and the benchmark reaped nothing. It now runs under the lab's reaper.
