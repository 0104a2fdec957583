# A boot's autostarts wait for the coordinator, but not for long

**The problem.** A dead host's domains are started on other hosts. The host returns, and [libvirt starts them again](bugs/returning-host-autostarts-a-second-copy.md).
Nothing on its disk can tell it, since it was off when that happened. But a host must also start its domains with all of Gangway down: the control hosts may be among them.

**The decision.** The hook holds the first autostart of a boot until a file appears under `/run`, for at most 30 s. `gangwayd` reads the autostart links, asks the coordinator which of those domains other hosts run, and writes their UUIDs into that file.
The hook refuses those, and libvirt itself starts the rest. libvirtd answers calls only after its autostarts, so its first answer empties the file. A later `virsh start` or arrival is never refused for this.

The coordinator asks the hosts that list such a domain. It asks all live hosts if the caller has been confirmed off and one of these domains still counts as down, since a list can be a second or two old.
A silent host counts with its last list, unless the caller has been seen to run that domain since. The doctor and a roll put the same question before a boot.

| option | why not |
|---|---|
| Hold autostarts until there is an answer, however long that takes | It closes the last gap. But a site whose control hosts are domains could never start again, and a broken `gangwayd` would keep every guest down. [An earlier try](bugs/old-disk-autostarts-a-second-copy.md) was dropped for that |
| Refuse every autostart, and let `gangwayd` start the domains | The same, and Gangway would have to copy libvirt's order, delays and `--once` |
| Hold only after a loss of power | A host that was shut down cleanly can fail to come back too, and a roll's reboot is clean |
| Destroy the second copy once it is seen | It has written to the disks by then |
| Also bar a domain that is only defined elsewhere | `virsh migrate` leaves such definitions behind, so ordinary boots would leave guests down |
| Ask the whole fleet at each boot | When a site regains power, each host would ask every other |

We built only the chosen one. 30 s is a judgement and no measurement: a lab's host needs about a second, and a real one may wait for its switch port.
libvirtd tells systemd that it is ready before it has started its domains (`virNetDaemonRun`), so the hold does not delay `gangwayd`, which is ordered after it.

**Not covered.** A host that gets no answer in time. A domain on a host that has been silent since before the coordinator was elected. A domain that is shut off on its new host at that moment, or that two hosts autostart at once. What `libvirt-guests` starts, which comes after the autostarts.
