# The changes of 0.3.0, one by one

[The changelog](../CHANGELOG.md) has the steps of the upgrade and the main gains. This is the longer list from which it was cut.

- [`--max-slowdown`](../docs/tenant-complaint.md) limits throttling, for a drain, a roll or a group.
- `drains watch`, the API and the web page show each open move's progress, write rate and throttle. So do the metrics `gangway_move_*`, with the alert `GangwayGuestThrottled`. A report says who was slowed, when and for how long.
- `group set --priority` and `drains move-first` set the order in which guests leave. `--to` takes hosts too.
- `cordon` takes a `--reason`. The lists of racks and hosts show each cordon's holder and reason, and `gangway_host_cordoned` is a new metric.
- A drain ends with a few lines, and its table of savings is in `drains report`. The help, `status` and the web page no longer speak of emulated guests that you do not have.
- While a host's record is unreadable, `vm list` calls it silent and lists its domains as `unknown`. It used to omit them.
- One package installs on Debian 12 and 13, and `make package` also makes an RPM. [versions.md](../docs/versions.md) says what was tried.
- The package has an [Ansible role](../docs/setup.md#with-ansible) that sets up a fleet, and a Grafana dashboard. `certs issue --request` certifies a key that stays on its host.
- Python 3.13 and other strict TLS clients accept the certificates of a new authority. For an older one, [replace it](../docs/certificates.md#replacing-the-authority), or clear Python's `ssl.VERIFY_X509_STRICT`.
- If a rack's hosts spell its name in several ways, their leaders divide its cap. Each used to have all of it.
- [Local files](../docs/local-disks.md) in `/var/lib/libvirt/images` move with their domain: ISOs and base images that the destination lacks, the disks of a running domain, and with `--move-definitions` those of one that is shut off.
  They are deduplicated in the rack, and `gangway stage` sends them ahead. A source keeps a hidden copy of such a disk for 24 hours. `guests.disk_directories = []` turns all this off.
- A change of a rack's leader costs a drain only its few seconds. It used to withhold up to half of the cap for 65 s. A leader whose disk is slow stays in office.
- A call to the store that a frozen host had begun can no longer take a rack over its cap. Nor can grants from before a restore of the store.
- A host sends and receives on more threads, so a drain is faster on a fast link. While the cap is not full, a fast host compresses less, and so sends more bytes. So does a move inside a rack.
- QEMU no longer streams a guest's memory in a move, so a move uses less CPU, and a guest that writes fast has shorter pauses.
  `virsh domjobinfo` shows no progress, and `virsh domjobabort` does not end a move: use `gangway drains cancel`. A SPICE client must connect again after a move.
- A domain that you suspend in a move stays suspended whatever fails, and can be moved again. Under KVM a second move no longer sets its clock back. A guest that goes to sleep sleeps on.
- The hosts of a drained rack empty together, so a slow or full one is no longer left for last. A guest may go to another host of its planned rack, if the planned one is behind. A retry returns to its host.
- A move [waits out 30 s of silence](../docs/recovery.md#silence) and then goes on. It used to be aborted after 2 s. Use `gangway host confirm-off` to end the wait for a host that has lost power.
- The pages that a destination has pulled [outlast a restart of its daemon](../docs/vault.md#the-page-cache). During a drain, a process called `gangway-cache` holds them, as shared memory.
- If a destination fails before the guest has run there, the guest runs on at its source in more cases. During a move, a process called `gangway-recorder` keeps the proof for that.
- A large guest moves with less CPU and a shorter pause. While libvirt starts its QEMU, its first pages may take up to 4 GiB of the page cache's memory.
- A guest's memory arrives on the NUMA nodes of its pins and its `<numatune>`. A host on which `gangwayd` may not use those nodes refuses it.
- Memory that a guest has never touched no longer lengthens its move or its pause, or takes the daemons' memory. Unplugged virtio-mem does not count in a domain's size, in lists or in plans.
- A domain moves however large its QEMU's heap is, as with many disks or an IOMMU on QEMU 10.
- A restart of virtnetworkd or another modular daemon no longer keeps domains from that host. A host says so if libvirt cannot look up a network, secret, filter or volume.
- Plans and the dry run avoid a host that lacks a domain's pinned cores or NUMA nodes, or whose QEMU lacks one of its devices.
- A guest whose writes or direct reads made its pause late is [throttled for its next pause](../docs/drains.md#late-pauses), and is no longer refused without being slowed.
- Other hosts of a rack can no longer test guesses at an arriving isolated guest's pages. A domain that `virsh metadata` isolates after its move stops sharing its pages.
- A drain's totals include the pages of a source whose daemon has died. Fewer resends go uncounted if a page's source and receiver both fail.
- Nova's driver works on each release from Zed to 2026.2. From 2023.2 on it could not record a move whose source had failed, and on 2026.2 it did not start.
- A dry run asks Nova's scheduler about each destination, and `unasked_instances` counts those that it has not judged. Plans follow soft affinity and soft anti-affinity.
- A port that is deleted during a move no longer leaves its instance in `ERROR`.
- Addresses may be IPv6, as in `[fd00::1]:7420`.
- `gangway doctor` sends packets as large as the hosts' MTU, and names a path that drops them.
- A domain that goes down with its host, or that a move leaves shut off, stays in `vm list`, `status` and `GangwayGuestsDown` until it runs again, or until `gangway vm forget`. The event `down` names a host's domains.
- A drain exits with 3, and names the domain as `UNKNOWN`, if a host that has taken it stays silent for a minute.
- A running drain's bytes and slowdown include its open moves. Plans, and the cap that they name for a deadline, include the pages that guests write again.
- When you drain a host, its guests stay in their rack if they fit. A drain whose destinations hang gives up after 2 minutes without work.
- `gangwayd --check` finds a wrong `libvirt_uri`, a misspelt `allow` entry and a missing hook. Rates may be written `25G` or `25Gbit/s`, and names `r01,r02`.
- A guest's history in `vm show` outlasts other guests' moves. A guest that finds no host is told what holds up each one.
- After all members of the store have restarted, a rack is safe only once each host has answered, or has been confirmed off again with `--stays-off`. A store whose disks were put back could call a rack safe that ran guests.
- If a control host stands in a rack, the store's members always keep within that rack's reserve, also after a short absence. Otherwise they catch up at full speed.
- Records that protocol 5 or `etcdctl` wrote get checksums, so two members with the same corruption no longer outvote the third.
- `vm settle` returns once the other end, if it answers, has undefined its copy. A repeated one exits with 1 while a move file keeps the domain from starting.
- A cordon and a rack's own cap hold for every spelling of the rack's name. A roll stops at a rack that has been respelt, and no longer skips it.
- An unreadable record of a roll, a drain or a cordon no longer frees a rack, makes it safe, or shortens a return.
- A colleague who takes over the second try of your roll leaves your cordon. A reboot before a roll's command no longer counts as that command's, and neither does an unreadable record of a host.
- A roll can be repeated after `drains set-cap`, `set-cpu` or `set-max-pause`.
- A repeated request starts no second drain while a record is unreadable. A resent `vm forget` leaves a domain that has gone down since in the list.
- A group's rule is checked again at the handover, and holds for moves that were open when it was set.
- A refusal that a forgotten host's cordon causes names that host.
- A domain's third and last pause waits up to a minute for quick rounds, so a source with a slow link no longer has its domains refused within half a minute.
- `certs issue --request` refuses a revoked name without `--readmit`. The Ansible role renews the administrator's certificate too.
- A refusal of `--to` names the cordon that causes it. `vm label` no longer takes a second for each domain.
- A staging whose racks were cut off no longer passes its cap when they come back.
- The count of resends takes a fifth of the CPU, and leaves slow hosts out. A leader asks ahead for the grants of a rack whose uplink has room. On a full uplink, a paused guest no longer waits for the next second's budget.
- A switchover no longer asks every host of the rack for a page. A move whose rounds are slow waits the full 10 s for quick ones, and 10 s more after a cancelled switchover.
- A new coordinator goes on with a drain without waiting for its hosts to hash their guests, and gives a forecast at once. A host that has lost cores gets more moves.
- A domain with a local kernel or base image no longer has its order withdrawn when it goes to another host than the planned one.
- A drain of a few domains into one small rack starts about 80 ms sooner. A domain's move makes fewer calls to libvirt.
- A host that is out of its rack for want of memory frees what ended drains held, and returns. Every open drain keeps the history of its uplinks, as do the last 20 that finished.
- A dry run judges and lists every shut-off domain and every obstacle. Any other list that is cut short has its length in the reply's `totals`, and the command prints "and N more".
- In an answer about one drain, `gone` is asked afresh. A failed return keeps the drains that its repeat needs.
- If room is short, guests of a higher priority get it. A plan gives no host two domains of one name. The dry run and the doctor object to a `--max-pause` below 10 ms for a domain.
- With `api = "0.0.0.0:7443"`, redirects lead to the host's `address`. `host list` counts a domain's second copy, `vm list` keeps the vCPUs of a dead host's domains, and `vm show` gives `NOT_ABORTED` for a committed move.
- The source's check no longer misses a write beside a free cluster of a qcow2 image. `gangway vm settle` gives a transient domain to the host that has its local disks.
- If a snapshot is merged during a drain, the drain's own copy of the backing file no longer makes the destination refuse the domain.
- A command that waits for a move, such as `virsh managedsave`, finds the guest running if the source's `gangwayd` dies in the pause.
- The count of resends includes an off-rack replica's pages that only their sender knows of. On a source that lacks cores, a move whose rounds are slow gets that host to itself for up to 3 s.
- A disk that another domain reaches through a bind mount stays. Each new folder gets its own original's owner and mode. A running domain's paths may have `//` and `..`.
- A move whose source could not read its old disks has the check `SKIPPED`. A destroy of the spare copy no longer goes without its event if it falls into a look at the domain.
- A hook's background job may print. A drain waits for hooks that take turns. `after_move` is told of a guest that was started again meanwhile.
- `--abandon` works while another member has given its seat up to rejoin.
- A roll with `--return` stops after a restore at a rack that it finds empty.
- `vm list` calls a domain `stopped` if it stops while its source still checks its local disks.
- One call checks the flushes of all disks in the pause, so a domain with 150 disks meets the default limit.
- The dry run and the doctor add up the local files that a host would get, and see two files for one path.
- A returning disk takes the room of its own `.old` copy if there is no other, unless a program has it open. That copy is then no last resort during that move.
- A backing file that was a domain's own disk, or that a move has brought for it, becomes an `.old` file when that domain's disk arrives at its path. Gangway notes that in the extended attribute `trusted.gangway.base-of`.
- `vm settle --accept-old-disks` gives a transient domain to an end that has a hidden whole copy.
- A host refuses an unshelving or a cold migration while it has disks of that instance from an earlier migration.
- The repair also follows an aborted preparation, and revokes the console tokens of a moved instance.
- A finished `vm move` no longer says that a healthy host has not answered while its guest moves again.
- A disk that is resized as its move begins is reported as resized, and not as an unknown QEMU.
- After a restore or an upgrade, no domain that runs is said to have gone down, and an open drain still names those that did. A reinstalled host can register. A dead host's domain stays listed if you undefine a copy of it elsewhere.
- A host refuses a domain with local files if QEMU's user could not enter their folders there. Gangway copies no ACL, so make such a folder yourself. Nova's instances are not checked.
- A host erases staged disks when their file system has less than 2.5% free, or 5 GiB on a large one.
- A plan counts the local files that the staged host lacks.
- A move fills no untouched page of shared memory, also between pages that are in use.
- The dry run and the drain refuse a domain whose qcow2 tables would not fit into its pause, and name a limit.
