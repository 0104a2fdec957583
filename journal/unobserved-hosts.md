# Hosts that ran unobserved

A restart elsewhere rests on what the host last reported: the domain's definition, and that its guard was in place. A host can run on after that report, with its daemon down or cut off.

## The signs

| sign | covers | what it misses |
|---|---|---|
| the host ended its connection, which a loss of power never does | a daemon that dies or is stopped, at once and without a probe | a host that is cut off from its own rack too; a rack's only daemon that ends while no coordinator hears it |
| the host told its rack that it has a change, and cannot reach the store | a store that is down, and a rack that is cut off, if another host of the rack lives on | the few seconds until the call to the store has failed |
| the probe says "on", or the host's address answers, after 10 s of silence | a host that is cut off, or whose daemon hangs | the first 10 to 20 s; a host that is cut off, if there is no probe; any time without a coordinator |
| a newer qcow2 image beside the disk names it as its backing file | the usual snapshot, however it was missed | an overlay in another directory; every other change |

The 10 s are there because a probe may say "on" for some seconds after the power has gone. Without them a plain loss of power would sometimes restart nothing.
The probe's sign costs availability: after a host has hung with its power on, its domains need `gangway vm reboot`. To the control hosts, that host looks just like one that was cut off and changed.

## What no sign can show

Take two histories. In the first, a host loses power at some moment. In the second it is cut off at that moment, an administrator changes a definition or removes the guard's notes on its own disk, and it loses power before the probe is next asked.
Every other host gets the same packets in both, the probe gives the same answers, and an idle guest leaves the same bytes on shared storage. So Gangway does the same in both. It must restart the domain in the first, and so does in the second.

The same holds for a probe that goes wrong after its last trial. A host that is cut off, and of which the probe says "off", sends the others what a host without power does. QEMU's lock still keeps a second copy from a disk that is a file.

Only the host itself could make the histories differ, by refusing changes, or by stopping its guests, whenever it is cut off. libvirt has no hook for a change of definition, and the second would turn every partition into an outage.

Two things lie outside this argument:

- **The histories need not be told apart if the host mends itself.** A hook that was removed is put back by the next boot, before libvirtd starts.
- **A change that leaves bytes on shared storage is not the same history.** An overlay in another directory could be found by a search of the whole file system, which is not bounded.
  Or a daemon that is cut off could leave a mark beside the disks when it cannot publish a change. Neither has been built. An overlay on a local disk shows in neither way if the daemon is down.

## What was not taken

- **A file beside the disks, which the daemon renews.** It needs write access to every domain's storage, and fails for block devices.
- **Clearing libvirt's autostart while a domain is a guest.** The guard would then need no hook. But `virsh dominfo` would be wrong, an administrator could no longer switch autostart off, and `virsh start` would still need the hook.
- **Treating a disk that was written after the host's last word as a sign.** An overlay stops those very writes, and the clocks are another machine's.
