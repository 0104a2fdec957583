# A domain autostarts only on evidence that it will not run twice

**The problem.** A dead host's domains are started on other hosts. The host returns, and [libvirt starts them again](bugs/returning-host-autostarts-a-second-copy.md).
Or it returns with [an old system disk](bugs/old-disk-autostarts-a-second-copy.md). Nothing on its disk can tell it. But a host must also start its domains with all of Gangway down: the control hosts may be among them.

The first design asked the coordinator, and after 30 s without an answer started everything. A refusal lasted for the whole boot, so every doubt had to be settled as "yes" or "no", and silence became "no".
That left four ways to run twice: no control host answers, the new host is silent, the coordinator is new, or two hosts boot together.

**The decision.** There is a third answer, *wait*. The hook holds the first autostart of a boot for up to 30 s, as before. `gangwayd` asks only once that hold has begun, since [libvirtd may come much later](bugs/late-libvirtd-autostarts-on-an-old-answer.md). It then refuses the domains that lack evidence, and leaves a note of each under `/run`.
`gangwayd` goes on asking, and starts such a domain once it has evidence. The hook refuses a domain only once, so `virsh start` always works, with no daemon too. Any start ends the wait.

| evidence | when it is used | what it takes |
|---|---|---|
| The coordinator's word | first, for 20 s | No host runs the domain, ran it last, or has just been allowed to start it. Every host whose address answers has given a list. If the caller was confirmed off, every host that is not confirmed off has |
| The word of all peers | if no coordinator has answered | Every host says, from its files, that it neither runs nor defines the domain. Each keeps the list of hosts on its disk, and says if it knows one that the caller does not |
| The domain's disks | if those two leave it unknown | All that it writes are local files, or have QEMU's locks on a file server, or a lock manager's. A second copy then cannot write to them. The hook has `gangwayd` check this as a program, if no daemon runs |

The coordinator's memory is [the rosters](rosters.md). They now also keep the domains that have stopped on a host, a digest of the disks in each autostart domain's definition, and that file's time.
A definition is old if it has other disks **and** an earlier time. The time only excuses an edit that no list has had, so an edit never counts as old.

| option | why not |
|---|---|
| Hold autostarts in the hook until there is an answer | libvirtd answers nobody meanwhile, so `virsh start` is no way out, and a site whose control hosts are domains could never start again |
| Refuse every autostart, and let `gangwayd` start the domains | Gangway would copy libvirt's order and delays at every boot. Now it does so only after a doubt |
| Leave word beside the domain's disks | That works for files, which have locks already. A LUN or a Ceph image has no place for it |
| `confirm-off` leaves word with a quorum of peers | A boot could then go on beside a dead host. But `confirm-off` would fail while a rack is down, and it says nothing of an old disk, or of a start while the control hosts are down |
| Wait for every silent host, always | A drained rack that is off would hold up every boot in the fleet |
| Wait for silent hosts only after a `confirm-off` | We built this first. Its own test then doubled a domain: all daemons came back together, and the new coordinator answered before the domain's new host had joined. So a host counts while its address answers |
| Ask the whole fleet at each boot | When a site regains power, each host would have every other send its list |
| A counter on the system disk, which the store compares | It would show any old disk, without a clock. But each move would add a sync and a write to the store, and after one refused boot nothing says which definitions are still old |
| Destroy the second copy once it is seen | It has written to the disks by then |

The times are judgements, and no measurements: a lab's host needs about a second, and a real one may wait for its switch port.
libvirtd tells systemd that it is ready before it has started its domains (`virNetDaemonRun`), so the hold does not delay `gangwayd`, which is ordered after it.

**The cost.** A domain on a block device or a network disk, without a lock manager, now stays down after a boot in three cases: its host has no daemon; no coordinator answers and a peer is silent; or a silent host counts as above.
If the control hosts are such domains and a host stays dead after a blackout, somebody must `virsh start` them. While a coordinator answers and a host is silent, the hold lasts up to 18 s.
A domain that has had to wait also waits while its host is cordoned, since that host may have been called safe meanwhile. Without a coordinator, it waits while any peer defines it.
A domain stays down, with an event, if `virsh migrate` moved it while no coordinator ran and both hosts have rebooted since: the rosters say that it ran elsewhere last.

**What cannot be decided.** A host boots, and hears from nobody. In one world its domain runs elsewhere, and in the other the whole site is down. Its disk and its network are the same in both, so it must act alike in both.
Only storage can tell them apart, and a lock does. Where there is none we chose by the harm:

- A domain that writes to an unlocked shared disk waits.
- A domain that writes to no disk starts if its host has no daemon, as 0.2.0 promised. It may run twice, but spoils nothing. `test_a_host_without_its_daemon_starts_no_second_copy_of_a_domain_without_disks` shows that, and `test_a_rebooted_host_starts_its_domains_with_every_daemon_down` is the other world.
- A domain on local or locked files starts. If the host's disk is old too, it may boot on its base image: `tests/defects/doubled/old_disk_out_of_reach_boots_a_domain_on_its_base.py`.
- A disk that is older than this hook runs none of this.

**Not covered, by choice or for lack of evidence.**

- A start without `confirm-off`, on a host that is cut off and has never listed the domain.
- A host that joined while the caller and all of its peers were off.
- A restore that gives the old definition a new time, or brings back a domain that has since been deleted.
- Two hosts that boot together, if the coordinator changes between their questions.
- What `libvirt-guests` starts, which comes after the autostarts.
