# Draining KVM domains with no hardware for it

**Problem.** Every fleet runs KVM, and our machines have no hardware virtualisation. An earlier study had run one QEMU under
the kernel's real KVM, on an AMD host that QEMU emulates. We needed a whole lab there: etcd, daemons, libvirt and the domains.

## What it took

| what happened | cause | remedy |
|---|---|---|
| The host's kernel died with `Oops: int3` when it loaded a module | Most likely Debian 12's QEMU 7.2, whose processors can run code that another has just patched | The emulator is QEMU 10.0, from backports. We have not seen it since |
| The host's kernel panicked with a corrupt stack, in a guest's thread on processor 0 | The emulator's processor 0 is known to be unsafe for KVM. We had set an affinity, but libvirt resets it | A cpuset |
| No coordinator lasted, and three members of etcd each used a whole processor | Everything is tens of times slower, so calls timed out, and each retry made a new TLS connection | One control host, and a longer `failure_timeout`. **That was not enough**: the drain stalled once pages flowed |
| The same | Heartbeats, samples and retries come by the clock, and alone they filled the processors | The host's kernel is told that its counter runs at 30 GHz, so its clock is about ten times too slow |

The slow clock stretches every timeout and every period at once, in Gangway, etcd, libvirt and the guest, and needs no setting in any
of them. A lab then starts in about 150 s of real time, and a move of 256 MiB takes about 80.

libvirt refuses to resize a balloon during a migration. So the guest restarts its balloon's driver every few seconds, which empties the
balloon and fills it again while the move goes on.
