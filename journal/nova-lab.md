# OpenStack in the lab

Gangway's refusal of Nova's instances had been tested only on XML with Nova's metadata in it. A driver for Nova will need
the real services, with their records of ports, volumes and allocations. [The guide](../lab/README.md#openstack) says what the lab does now.

## Choices

- It is a program of its own, which calls `gangway-lab up`. As a table in the scenario it would be in every lab's code.
- There is no list of processes. Each program starts through a script that binds one of the cloud's files into `/etc`, and
  `down` ends whatever sees that file. That includes workers and privsep's helpers.
- Volumes come from a small driver for Cinder. Its LVM and NFS drivers need iSCSI or NFS from the machine's kernel, and were not tried.
  Each loop device is detached while it is held open, so the kernel frees it however the cloud ends.
- Keystone and Placement run in the one-threaded servers that their scripts contain. That is enough for twenty instances.

## What failed

The guests answered ARP, but no TCP connection opened: the controller had counted 369 wrong checksums. A guest leaves its checksums
to the device, and Open vSwitch in user space forwards them unfinished. `tc`'s action `csum` could mend them on arrival, but the kernel
at hand was built without it. The guest now loads `virtio_net` with `csum=0`. Its `/init` then complains that the modules are loaded, which does no harm.

In one start of five, both instances of one host stayed in BUILD. The log of os-brick's privsep helper had "cannot switch to a different thread".
oslo.log had given eventlet's locks to a process with real threads. `lab/nova_lab/privsep.py` starts the helper without that change.
Requests that only logged did not reproduce it. With eight threads that each held the `logging` module's own lock for 2 ms, the stock helper hung
with that message in three runs of three, and this one in none.

The test in CI once failed at its last step: QEMU could not open the volume again after Nova's own migration. The machine was overloaded, but that was not the cause.
The hosts have no utmp, so each libvirtd works its boot time out from the uptime, and two can differ by a second. The source then took the destination's count of the volume's users
for one from an earlier boot, and gave the device node to root. Real hosts have a node each. The lab's is now open to any owner, inside a private folder.

After that the test passed six times of six at loads of 160 to 860, in 197 to 671 s. One of those runs held the handover for 40 s, evacuated to the other host, and let the drain give up.
A seventh had the whole cloud on one shared core, and failed: etcd did not answer for two minutes, so the drain gave up before the commit.

The demo's first run failed too. `openstack server list --long -c Host` adds that column twice.

## Costs

On 32 cores with a load of 75 to 300, in two runs, the controller ran 27 and 29 s after the hosts were up. Three instances answered after 70 and 78 s.
`down` took 3 s. OpenStack's 50 processes had 3.1 GiB of memory (PSS). The packages take 875 MB, and about a minute to unpack.
