# Nova's driver, and what a real cloud showed

[nova.md](nova.md) says why the driver replaces `live_migration()`. That alone does not keep OpenStack's records right. Nova's completion and rollback need both hosts,
cannot be repeated, and only log most failures. Its completion says `completed` even if the destination never answered.

## Choices

| question | chosen | not chosen |
|---|---|---|
| how the records come to agree | Nova's own step first, where it can run. Then one repair that works from any state, on any host (`records.py`) | a special case for each crash, as the prototype had for a dead source |
| a restart of nova-compute | the driver hides its open migrations from the manager's start-up, and follows them in the background | waiting in `init_host`, as the prototype did. A dead `gangwayd` would keep the whole host out of the cloud |
| a deletion or a reboot in mid-move | it asks for an abort, waits for the outcome, and goes to the host that has the guest | refusing it. Nova then put an instance in ERROR that ran well on its new host |
| which of a volume's attachments to keep | the one that Cinder has for the guest's host | a note at the destination, which a crash during the preparation would lack |

The driver wraps two methods of Nova's manager, since no method of a driver sees a preparation fail, or can stop the start-up from writing a migration off.

## What the faults found

- **An evacuation to the very host that had the guest** failed on Nova's own check, before the driver's, and left the instance in ERROR. The refusal now comes first, with the one exception
  after which Nova restores the state. That failure also takes the instance's whole allocation on that host away, so the repair makes it again from the migration's.
- **A destination that died while it prepared** left its volume `attaching`. Every later attempt then failed, on any host.
- **A deletion during the preparation, with libvirtd dead,** failed but took the ports. The instance was then moved in ERROR. The first fix removed the ports' bindings afterwards,
  and could not work: Neutron refuses that for a port without an instance. So a deletion now waits for the rollback.
- **A guest arrived with its tap down.** The tap was promiscuous, and had never passed a packet. Open vSwitch in user space seems to write back flags that it read before libvirt set the tap up.
  That was inferred, not reproduced. The lab now sets such a tap up again.
- **An evacuation just after an abort** was allowed, since the guest had stayed. Its port still had a binding on that host, Neutron answered 500, and the instance ended in ERROR.
  `gangwayd` now refuses until the migration has ended.
- **A source that returned after an evacuation never finished starting.** Its start-up destroys the old copy. That waited for the noted migration, which waited for the start-up. Reading the code found this.
- **A source asked for the port of a guest that had left.** A failed evacuation had cleared the instance's task, so Nova's periodic healing took the port for a stray one. Neutron retried that request for 114 s,
  and granted it after the migration had removed the source's binding. The driver now turns that healing off while it has a migration. Two forms of its test passed without the fix. The third has run only with it.

## The campaign

With seed 0, each of its 40 cases of a fault has passed, and none has failed. It has still not run in one piece: it was split over several clouds, on a machine with a load of 50 to 550.

| cases | at 2c92d8a1 | before the last two fixes above, and those of [nova.md](nova.md#instances-that-nova-itself-brings) |
|---|---|---|
| nova-compute, 10 | 10 passed | |
| libvirtd, 10 | 10 passed | |
| `gangwayd`, 10 | 4 passed; stopped for lack of cores | 10 passed |
| power, 10 | 3 passed; likewise | 10 passed |

The return after an evacuation passed once, with its fix. The case without the driver was not run again, nor were the other four seeds.

The demo passed once, on libvirt 11.3. A run of `make demo-nova` at 2c92d8a1 shared five cores with four other clouds. It had moved nothing after three minutes, and was stopped.

## Against Nova's own migration

`bench/nova` has made one pair of runs, and did not finish. It had twenty idle guests of 192 MiB from one image, each with 16 MiB of its own, at 100 Mbps.
The machine had a load of 60 to 100, and libvirt 9.0.

| | s | |
|---|---|---|
| `gangway drain` | 69.2 | 438 MB crossed. The median pause was 157 ms, and the longest 347. All twenty kept their connections |
| Nova, four at once | about 253, by its database | one guest crashed. Eight and twenty at once were not reached, so this may not be Nova's best |

The cap alone needs 35 s for those bytes. The first guest had moved after 21 s, and Nova took 13 s after the last.

The guest's kernel crashed 40 ms after QEMU's own switchover. The likely cause is a write that QEMU 7.2 missed under software emulation: QEMU's later commit 03bfc2188f fixes such a fault.
So the benchmark should be given QEMU 10, and the test in CI pauses its instance for Nova's own migration.
