# The journal

Why Gangway is built as it is: each problem, the options that were tried with their numbers, and the
wrong guesses. [docs/](../docs/) says how it works now. An entry tells of its own day, so look at
its status before you rely on it. Older entries use older words:
[words.md](words.md#reading-older-entries) translates them.

The entries are [decisions](#decisions), [measurements](#measurements), [checks](#checks) and [bugs](#bugs).

## Decisions

A decision "stands" unless a later entry has changed it. [What was overturned](#decisions-that-were-overturned) says which part, and what holds now.

### Pages

| entry | about | status |
|---|---|---|
| [names](names.md) | Offers carry a few keyed bytes for each page, not its digest | stands |
| [claims](claims.md) | A claim is never released; whoever is disappointed takes it over | partly overturned |
| [resends](resends.md) | Counting resends: three hosts know of each crossing | stands |
| [refusals](refusals.md) | Every refusal of a move, and how the dry run learns of it | partly overturned |
| [numa](numa.md) | An arriving guest's memory lands on its own NUMA nodes | stands |
| [deltas](deltas.md) | Deltas without a cache of old pages | stands |
| [similarity](similarity.md) | Below the floor: a corpus of real memory, bases, effort, `--cpu`, and runs of names | stands |
| [transfer](transfer.md) | One move that fills its hosts: the window, lanes, and where the CPU goes | stands |
| [cpu](cpu.md) | Winning back the CPU that reading from outside cost: tags, the cipher of TLS, the allocator | stands |
| [speed](speed.md) | From the baseline towards the floor | partly overturned |
| [scale](scale.md) | A rack of 32 hosts, and the whole index | stands |
| [page-cache](page-cache.md) | How a domain's pages are kept | stands |
| [restarts](restarts.md) | A page cache that outlasts its daemon | stands |
| [late-neighbours](late-neighbours.md) | Pages that wait for a late neighbour | stands |
| [bypass](bypass.md) | A pause that bypasses a late dedup server | stands |
| [wide-racks](wide-racks.md) | Racks of 32 hosts: the count of resends, the loops, and where 6% of the cap goes | stands |
| [resident-index](resident-index.md) | One index of the running guests for all open drains | stands |
| [codecs](codecs.md) | The codec follows what is short | stands |
| [untuned-inputs](untuned-inputs.md) | Single runs against a tuned virsh, and of inputs that nobody had timed | stands |
| [long-paths](long-paths.md) | Grants, lanes and codecs on paths with a delay | stands |
| [daemon-memory](daemon-memory.md) | Queues follow the daemon's memory | stands |
| [staging](staging.md) | Staging on the hosts, and how its gain decays | stands |

### The pause

| entry | about | status |
|---|---|---|
| [short-pause](short-pause.md) | A pause that reads only what was written, and the evidence that allows it | partly overturned |
| [tracking-from-outside](tracking-from-outside.md) | Tracking writes from outside and only during a move; surviving a kill; discards; what it costs | stands |
| [full-read](full-read.md) | Measuring a full read before a page crosses, and where its time goes; the figure for slowdown | stands |
| [pause-tail](pause-tail.md) | The longest pauses wait for the store's disk; a leader with a slow one hands over | stands |
| [untouched-memory](untouched-memory.md) | A move and its pause cost only as much as the memory in use | stands |
| [large-guests](large-guests.md) | Pausing 8 GiB within 300 ms, when every pause read all memory | partly overturned |
| [guest-processes](guest-processes.md) | Starting an emulated guest, its content, and its first kind of memory | partly overturned |
| [serial-steps](serial-steps.md) | The serial steps of a domain's move, and its pause | stands |
| [soft-dirty](soft-dirty.md) | The short pause before Linux 6.7 | stands |

### Planning and running a drain

| entry | about | status |
|---|---|---|
| [budget](budget.md) | The cap: a grant counts until a second after it is acknowledged; calls to the ledger need grants | partly overturned |
| [placement](placement.md) | Placing guests by their content, and how many samples that takes | partly overturned |
| [scheduler](scheduler.md) | One scheduler in the coordinator, in place of admission, the overload limits and the rebalancer | stands |
| [full-size-schedule](full-size-schedule.md) | The scheduler at full size: last tries, slow hosts and critical moves | stands |
| [exit-statuses](exit-statuses.md) | An exit status comes from a fresh look at each guest | stands |
| [priorities](priorities.md) | A guest of a higher priority has the uplink to itself while it can fill it | stands |
| [max-slowdown](max-slowdown.md) | One meter keeps every throttle within a limit, and the plan refuses the hopeless | stands |
| [admission](admission.md) | Which moves start when, on hosts that are finite; a model of them; booking disks | replaced |
| [orders](orders.md) | How many orders a rack is given, and how a coordinator takes office | partly overturned |
| [late-pauses](late-pauses.md) | What a move does differently after a late pause, and who remembers it | stands |
| [who-resumes](who-resumes.md) | Whose pause it is, and who ends it | stands |
| [heavy-writers](heavy-writers.md) | Heavy writers on unequal machines: side by side, a short throttle, better plans; two rules of admission removed; what still misses | stands |
| [slow-hosts](slow-hosts.md) | Noticing a slow host; giving its work as mirror, holder, dedup server and leader to others | stands |
| [redirects](redirects.md) | No destination sets the pace: redirecting against choosing late; slow sources; what admission still needs | partly overturned |
| [forecasts](forecasts.md) | How long a drain will take, with real memory too, and which guests cannot meet their pause | stands |
| [stalls](stalls.md) | One rule that ends every drain without progress, and never a slow one | stands |
| [short-drains](short-drains.md) | Why a drain of small guests left the uplink idle, and what filled it | partly overturned |
| [stale-hashes](stale-hashes.md) | A survey checks the hashes that it samples | stands |
| [inventory](inventory.md) | The coordinator's inventory | stands |
| [rosters](rosters.md) | Remembering which domains a host ran, to name those that are down | stands |
| [cpu-quota](cpu-quota.md) | Holding `--cpu` in each second | stands |
| [lowest-cap](lowest-cap.md) | The lowest cap | stands |
| [grant-leases](grant-leases.md) | Grants that expire | partly overturned |
| [silence](silence.md) | Moves that wait out a silence | stands |
| [asking-hosts](asking-hosts.md) | Which hosts are asked whether they could run a domain | stands |
| [large-fleet](large-fleet.md) | Work that grew with the fleet | stands |
| [overload](overload.md) | Admission that follows overload | replaced |
| [failing-hosts](failing-hosts.md) | A destination that fails moves | stands |
| [failover](failover.md) | What a failure at peak load costs a drain | partly overturned |
| [change-of-leader](change-of-leader.md) | What a new leader must leave for its predecessor's grants | stands |
| [full-uplink](full-uplink.md) | Filling the last percents of an uplink, cheaply: grants against leased rates | stands |
| [headroom](headroom.md) | Headroom, vCPUs and separate racks | stands |
| [roll](roll.md) | Rolls, chosen moves and lost guests | stands |
| [cordon-holders](cordon-holders.md) | Who may lift a cordon | partly overturned |
| [holds](holds.md) | A place stores each hold, and one table has the ids of requests | stands |
| [strict-tables](strict-tables.md) | Why a table throws at an unreadable record, and what that holds up | partly overturned |
| [rack-identity](rack-identity.md) | One rack under several spellings | stands |
| [start-ban](start-ban.md) | Why no domain starts under a roll's command | stands |
| [autostart-check](autostart-check.md) | A domain autostarts only on evidence that it will not run twice | stands |
| [evidence-that-maintenance-is-over](evidence-that-maintenance-is-over.md) | What ends the hold of a rack, and lets a host be forgotten | stands |
| [staging-control](staging-control.md) | A staging's record, its adoption by a drain, and rolls | stands |

### The ledger, the store and the vault

| entry | about | status |
|---|---|---|
| [ledger-calls](ledger-calls.md) | A commit in one round trip, whatever arrives late | stands |
| [commit-after-resume](commit-after-resume.md) | Resuming a guest before its image is synced, and what a crash in between means | partly overturned |
| [coordinators](coordinators.md) | A coordinator that is late, stale or cut off; when a guest is refused | stands |
| [store-rejoin](store-rejoin.md) | Letting a member of the store vote again without losing writes | stands |
| [wrong-store](wrong-store.md) | Recognising a store that is empty, older or another cluster's; silence is not evidence | stands |
| [collected-records](collected-records.md) | An image's age, and every other reader of a record that can be removed | stands |
| [vault-care](vault-care.md) | A vault that is full, or of the real size: reclaiming, scrubbing and restarts | stands |
| [verdicts](verdicts.md) | A domain's record lasts for one move, and its verdict for both ends | stands |
| [upgrade](upgrade.md) | The upgrade from protocols 5 and 6 | stands |
| [one-fault-of-a-member](one-fault-of-a-member.md) | No fault of one member may do more harm than switching it off | stands |
| [store-removal](store-removal.md) | Removing a control host | stands |
| [store-revocation](store-revocation.md) | Cutting a revoked member off | stands |
| [store-trust](store-trust.md) | Making etcd follow the TLS files | stands |

### Security

| entry | about | status |
|---|---|---|
| [hostile-hosts](hostile-hosts.md) | What a host's certificate is worth to an attacker; checking another host's XML | partly overturned |
| [vault-access](vault-access.md) | Ids were taken for secrets; now the ledger says who may read and write | partly overturned |
| [fetch-tickets](fetch-tickets.md) | Showing a holder that a page was offered: more bytes, signatures or a MAC | partly overturned |
| [deposing-a-leader](deposing-a-leader.md) | When the coordinator replaces a rack's leader | stands |
| [others-names](others-names.md) | Where a daemon acts on a name that another party chose | stands |
| [vault-encryption](vault-encryption.md) | Where the vault's keys are, and what the cipher costs | partly overturned |

### Real guests

| entry | about | status |
|---|---|---|
| [libvirt-phases](libvirt-phases.md) | Moving a libvirt domain: calling the phases, choosing the pause, pairing RAM blocks, throttling | partly overturned |
| [unobserved-hosts](unobserved-hosts.md) | Which restarts must wait because a host ran on without reporting, and what cannot be known | stands |
| [libvirt-domains](libvirt-domains.md) | Whose a domain is: taking it up, what others do to it, autostart, and which host could run it | stands |
| [doctor](doctor.md) | `gangway doctor`: a move of one guest without a cordon, and a test domain that checks itself | stands |
| [qemu](qemu.md) | Gangway's own launcher for QEMU, and tuning QEMU's migration for the comparison | partly overturned |
| [move-file](move-file.md) | One move file, and one function that decides | stands |
| [early-definition](early-definition.md) | Defining a domain while it arrives | stands |
| [data-path](data-path.md) | Workers beside one loop, and where a fast drain spends its time | stands |
| [fewer-calls](fewer-calls.md) | Joined offers, a better cheap codec, and the roofline of a fast drain | stands |
| [around-the-transfer](around-the-transfer.md) | The start and the end of a large move, sweeps behind the first pass, and the fixed cost | stands |
| [ends-of-a-drain](ends-of-a-drain.md) | Timelines of four drains and of a pause, small gains at the head, and why priorities do not shorten a pause | stands |
| [priority-inversion](priority-inversion.md) | Loops that slept on the locks of pool threads, and why tiny domains and staged drains stay slow on a fast link | stands |
| [no-stream](no-stream.md) | Saving only the devices: the traps of that command, and who resumes a guest | stands |
| [watch](watch.md) | How QEMU waits in the last rounds, who has stopped a guest, and how a job ends | partly overturned |
| [stalled-storage](stalled-storage.md) | No stop while a disk's storage has stalled | stands |
| [owners-in-prepare](owners-in-prepare.md) | Guarding the disks while a destination sets owners | stands |
| [libvirts-own-faults](libvirts-own-faults.md) | Five faults that `virsh migrate` has too | stands |
| [pure-settle](pure-settle.md) | `vm settle` is decided by one function without I/O | stands |
| [settled-state](settled-state.md) | Whose TPM and variables a settled domain gets | stands |
| [parked-autostart](parked-autostart.md) | Autostart in a move | stands |
| [device-state](device-state.md) | Device states that are large or unusual | stands |
| [harmless-xml](harmless-xml.md) | XML that passes by default | stands |
| [huge-pages](huge-pages.md) | Huge pages, vhost-user and Ceph | stands |
| [shut-off-domains](shut-off-domains.md) | Moving a definition, as a move without a process | stands |
| [nova](nova.md) | Where Gangway joins Nova | stands |
| [nova-driver](nova-driver.md) | Nova's driver, and what faults on a real cloud found | stands |
| [belongings](belongings.md) | What a domain owns and needs | stands |
| [nova-scheduler](nova-scheduler.md) | A dry run asks Nova's scheduler, and plans follow soft groups | stands |
| [nova-gate](nova-gate.md) | One gate for Nova's orders, and a repair that cannot act late | stands |
| [nova-disks](nova-disks.md) | Nova's instances with local disks | stands |
| [nova-postponed-repairs](nova-postponed-repairs.md) | What an order waits for while Neutron or Cinder fails | stands |
| [nova-late-steps](nova-late-steps.md) | How a message is tied to its migration, and who may delete a folder | stands |
| [owners-text](owners-text.md) | No query sees a domain's metadata | stands |
| [failed-syncs](failed-syncs.md) | What to do after a failed sync | stands |
| [recovery-without-guesses](recovery-without-guesses.md) | Recovery without guesses | stands |
| [restored-store](restored-store.md) | A store that may lack decisions makes none | stands |

### The lab and the tests

| entry | about | status |
|---|---|---|
| [lab](lab.md) | Measuring the cap, striking inside a pause, and what the lab found | stands |
| [libvirt-lab](libvirt-lab.md) | A libvirtd for each host of the lab, what its faults found, and the comparison with `virsh migrate` | stands |
| [kvm-lab](kvm-lab.md) | A whole lab on an emulated KVM host, and what moves there showed | stands |
| [room-for-local-files](room-for-local-files.md) | A dry run adds up local files, and old copies give way to their own disks | stands |
| [left-backing-files](left-backing-files.md) | A backing file gives way only to the domain that it belongs to | stands |
| [local-disks](local-disks.md) | Only the host that owns a local disk has it under its name | partly overturned |
| [check-of-left-disks](check-of-left-disks.md) | The source's check of the disks that it has left | stands |
| [disk-chunks](disk-chunks.md) | Files cross as chunks; hints for retries, stagings and returns; sharing in the rack | stands |
| [running-disks](running-disks.md) | A running guest's disks are copied as files, with dirty bitmaps on their top nodes | stands |
| [disk-queue](disk-queue.md) | Bulk requests follow the latency of their disk, and wait during a pause | stands |
| [lab-disks](lab-disks.md) | Local disks in the lab, and how its audit finds one lost write | stands |
| [simulator](simulator.md) | Simulating the daemons rather than their state machines | stands |
| [simulated-administrators](simulated-administrators.md) | Checking rolls and cordons by what administrators are told, and scripted cases for pinned seeds | stands |
| [staged-owners](staged-owners.md) | Whose are a host's staged pages, and what may they cost? | stands |
| [order-of-ci](order-of-ci.md) | Why each test gets cores of its own, so that the stages of CI can run at once | stands |
| [testing-domains-in-moves](testing-domains-in-moves.md) | Testing domains that are owned only while they move | stands |
| [nova-lab](nova-lab.md) | OpenStack in the lab | stands |
| [boot-hang](boot-hang.md) | A guest with two processors that never boots | stands |

### The code and the documents

| entry | about | status |
|---|---|---|
| [structure](structure.md) | Splitting the large classes; our thread pool and JSON printer against the libraries' | partly overturned |
| [clean-up](clean-up.md) | Cutting `Connection`, the ledger and a commit; what was deleted, with its last commit, and what stayed | stands |
| [words](words.md) | Giving up a private language; the old words of these entries, and their new names | stands |
| [building](building.md) | Making builds and tests quicker | stands |
| [installing](installing.md) | One package for several distributions, and the Ansible role | stands |
| [documents](documents.md) | Shortening the guarantees, and what stopped an independent reader of the operations guide | stands |
| [libvirt-layers](libvirt-layers.md) | The layers of `src/libvirt/` | stands |
| [control-layers](control-layers.md) | The layers of `src/control/` | stands |
| [source-size](source-size.md) | Why `src/` is not 5,000 lines shorter | stands |
| [exact-rules](exact-rules.md) | Thresholds and mechanisms that the manual leaves out | stands |
| [changes-of-0.3.0](changes-of-0.3.0.md) | The changes of release 0.3.0, one by one | stands |
| [release-0.1.0](release-0.1.0.md) | Every change of release 0.1.0 | stands |

### Decisions that were overturned

| the old decision | in | what holds now | since |
|---|---|---|---|
| A local file crosses in pieces of pages, into a file without a name, and a retry starts again | [local-disks](local-disks.md#the-copy) | It crosses as chunks, and an unfinished copy stays as a hint | [disk-chunks](disk-chunks.md) |
| Every pause reads all memory. Pauses are rehearsed, and heavy writers take turns at their rounds | [large-guests](large-guests.md) | A pause reads only what may have changed. Only full reads take turns | [short-pause](short-pause.md), [full-read](full-read.md) |
| All rolls share one name among a cordon's holders, and their records say whose it is | [cordon-holders](cordon-holders.md), [strict-tables](strict-tables.md) | Each roll has a hold in the place's record | [holds](holds.md) |
| A new leader leaves an eighth or half of the cap for 65 s | [failover](failover.md), [grant-leases](grant-leases.md) | It leaves only the limits of the senders that stay silent | [change-of-leader](change-of-leader.md) |
| The image is synced inside the pause | [first-figures](first-figures.md), [speed](speed.md) | The guest resumes first, and the commit follows | [commit-after-resume](commit-after-resume.md) |
| A guest's memory is a file that the daemon maps, and is tracked for as long as the guest runs | [guest-processes](guest-processes.md) | Memory is private, is read from outside, and is tracked only during a move | [tracking-from-outside](tracking-from-outside.md) |
| A seccomp filter, a lease and inotify give the evidence, and KVM has none | [short-pause](short-pause.md#the-evidence) | The process is inspected from outside, and KVM has the short pause | [tracking-from-outside](tracking-from-outside.md), [kvm-lab](kvm-lab.md) |
| Perform writes QEMU's stream to the agent, which discards the memory | [libvirt-phases](libvirt-phases.md), [watch](watch.md) | QEMU saves only its devices | [no-stream](no-stream.md) |
| Gangway starts QEMU itself, with a preloaded library | [qemu](qemu.md) | libvirt runs the domains, and Gangway calls the phases of its migration | [libvirt-phases](libvirt-phases.md), [libvirt-domains](libvirt-domains.md) |
| Pages are placed while the destination's QEMU starts | [short-drains](short-drains.md) | No page goes until libvirt has started that QEMU | [libvirt-lab](libvirt-lab.md#against-virsh-migrate) |
| Admission tries more moves, and cuts their number after a late pause | [speed](speed.md), [short-drains](short-drains.md) | The limit follows the queue for the uplink, and critical moves always start | [admission](admission.md) |
| Only one heavy writer moves at a time. A host runs four first passes at most, and its backlog counts in a move's priority | [admission](admission.md), [redirects](redirects.md) | Critical heavy writers move side by side, and the other two rules are gone | [heavy-writers](heavy-writers.md) |
| A throttled guest writes a third of what its move sends | [short-pause](short-pause.md#the-policy) | It writes as little as a twelfth, if its rounds are short | [heavy-writers](heavy-writers.md#a-throttle-waited-for-latency) |
| The order of moves, and the choice among the last ones | [placement](placement.md#the-order-and-the-end-of-a-drain) | Moves are ranked by the time that their hosts need | [admission](admission.md) |
| Leaders admit moves, the coordinator limits them by pauses, and a rebalancer relieves late hosts | [admission](admission.md), [overload](overload.md), [orders](orders.md), [redirects](redirects.md) | One pure function in the coordinator decides all three | [scheduler](scheduler.md) |
| A guest keeps the destination that was planned for it | [admission](admission.md#what-a-host-can-do) | Slow and late hosts lose their guests, even in the middle of a move | [slow-hosts](slow-hosts.md), [redirects](redirects.md) |
| The time to an answer bounds a move's offers | [speed](speed.md) | The age of the oldest message at the source does | [transfer](transfer.md#the-window) |
| Compression spends no spare CPU | [speed](speed.md#compression) | Pages are compressed against similar ones while the cap is the limit | [similarity](similarity.md) |
| One thread's sample predicts a full read | [short-pause](short-pause.md#the-policy) | The pause's own threads time up to 512 MiB, three times | [full-read](full-read.md) |
| Resends are counted from the vault's frames alone | [claims](claims.md) | The source keeps a record too | [resends](resends.md) |
| The reserve pays for hosts' calls to the ledger | [budget](budget.md#the-reserve-on-a-very-thin-cap) | Those calls wait for grants | [budget](budget.md#calls-to-the-ledger-need-grants) |
| A drain waits for ever for an unreachable host, and has two timeouts for other causes | [commit-after-resume](commit-after-resume.md) | One rule ends every drain that makes no progress | [stalls](stalls.md) |
| A log's id is a secret that opens it, and a fingerprint is enough for a fetch | [hostile-hosts](hostile-hosts.md), [vault-access](vault-access.md) | The ledger says who may read, and a fetch needs a ticket | [vault-access](vault-access.md), [fetch-tickets](fetch-tickets.md) |
| A hostile host is kept from all of its neighbours' pages | [vault-access](vault-access.md), [fetch-tickets](fetch-tickets.md) | That is promised only for isolated tenants | [hostile-hosts](hostile-hosts.md#what-is-promised-now) |
| Vaults from before encryption are still read | [vault-encryption](vault-encryption.md#old-vaults-and-the-log-of-arrivals) | That format is gone, since no release wrote it | [clean-up](clean-up.md) |
| Emulated guests may run as a user of their own | [guest-processes](guest-processes.md) | They serve only the lab, and run as the daemon's user | [clean-up](clean-up.md) |
| `vault/` uses `rack/` | [structure](structure.md#classes) | `vault/` is one host's storage, and `replication/` talks to the others | [clean-up](clean-up.md) |
| A domain's pages go to a log on two disks | [claims](claims.md) | They stay in one host's memory, and spill only if they must | [page-cache](page-cache.md) |
| A file crosses in pieces through the pages' path, into a file without a name | [local-disks](local-disks.md#the-copy) | It crosses as chunks, into a hint | [disk-chunks](disk-chunks.md) |
| Every host is asked about every leaving domain | [refusals](refusals.md) | Only a plan's destinations are | [asking-hosts](asking-hosts.md) |

## Measurements

| entry | about |
|---|---|
| [cpu-for-each-byte](cpu-for-each-byte.md) | What each byte of a domain costs |
| [bound-by-cores](bound-by-cores.md) | At 20 Gbps the one machine is out of cores |
| [cost-of-a-move](cost-of-a-move.md) | A move's CPU beside virsh's, and a pause's timeline under load |
| [real-size](real-size.md) | The lab's new keys, and every run of the real size on separate machines |
| [cost-of-the-fixes](cost-of-the-fixes.md) | The benchmarks before and after the fixes for correctness |
| [first-figures](first-figures.md) | The benchmarks of the first design |
| [cost-of-protocol-8](cost-of-protocol-8.md) | What the fixes since 0.2.0 cost the main job |
| [tuning-virsh](tuning-virsh.md) | The best settings for `virsh migrate` |
| [separate-machines](separate-machines.md) | Domains on separate machines: a source's speed, a full rack, its faults, and twenty domains a host |
| [two-racks](two-racks.md) | 1,280 domains on 195 machines: where the time goes |
| [limit-of-a-small-move](limit-of-a-small-move.md) | Where the cores and the waits of a small move go, and why twice virsh's speed is out of reach there |
| [figures-of-0.3.0](figures-of-0.3.0.md) | Timings on the way to 0.3.0 |
| [figures-of-0.2.0](figures-of-0.2.0.md) | Timings on the way to 0.2.0 |
| [figures-of-0.1.0](figures-of-0.1.0.md) | The figures of release 0.1.0 |
| [large-emulated-runs](large-emulated-runs.md) | Large runs with emulated guests |

## Checks

| entry | about |
|---|---|
| [fuzzing](fuzzing.md) | Hostile replies, orders and pages under the sanitizers |
| [sanitizers](sanitizers.md) | What the sanitizers found in the tests, and in daemons with domains |
| [hostile-limits](hostile-limits.md) | What a hostile host can still do, against what is promised |
| [long-campaigns](long-campaigns.md) | The simulator, the sanitizers, chaos and the other long runs after those fixes |
| [independent-check](independent-check.md) | What a checker written from the documents alone found |
| [promise-check](promise-check.md) | A verdict on each of the 96 promises, and the records behind it |
| [missing-answers](missing-answers.md) | Every place that reads a missing answer, record or file, and what it assumes |
| [suspicions](suspicions.md) | Suspicions from reading the code that proved harmless, and why |
| [second-review](second-review.md) | A hostile review of the store, the vault and the commit: what broke and what held |
| [third-review](third-review.md) | An independent review of tags, TLS, the check of XML and changed fault tests |
| [chance-failures](chance-failures.md) | Tests that failed by chance, and the defects behind them |
| [check-of-0.2.0](check-of-0.2.0.md) | An independent, partial check of 0.2.0's promises, and the bugs that it found |
| [check-of-rolls-and-the-year](check-of-rolls-and-the-year.md) | What did the year and the checker find at `5a4d5427`? |
| [record-of-protocol-8](record-of-protocol-8.md) | The record of protocol 8, against each promise |
| [review-of-tests-of-protocol-8](review-of-tests-of-protocol-8.md) | Are the tests that changed with protocol 8 as strict as before? |
| [campaigns-of-protocol-8](campaigns-of-protocol-8.md) | The long campaigns on protocol 8 |
| [record-of-stagings-and-rolls](record-of-stagings-and-rolls.md) | The record of stagings and rolls, against each promise |
| [review-of-the-tests-of-cordons](review-of-the-tests-of-cordons.md) | Are the changed tests of cordons, rolls and the store as strict as before? |
| [review-of-the-last-changed-tests](review-of-the-last-changed-tests.md) | Are the last changed tests as strict as before? |
| [review-of-the-tests-of-moves](review-of-the-tests-of-moves.md) | Review of the changed tests of moves |
| [review-of-the-tests-of-the-fast-tail](review-of-the-tests-of-the-fast-tail.md) | Are the tests that changed with the fast tail as strict as before? |
| [review-of-the-tests-of-recovery](review-of-the-tests-of-recovery.md) | Review of the tests that changed with the recovery from a lost host |
| [review-of-loosened-tests](review-of-loosened-tests.md) | Which tests and promises are still weaker than they were? |
| [record-after-the-fixes](record-after-the-fixes.md) | Which promises held in a record of `8446fa29` under faults? |
| [release-0.2.0](release-0.2.0.md) | The long checks of 0.2.0, and those that did not run |
| [year-of-maintenance](year-of-maintenance.md) | 100 drains among ordinary commands in a random order: a drain that crashed QEMU, and what grows |
| [review-of-changed-tests](review-of-changed-tests.md) | Did only the deleted feature's tests go? |
| [check-of-the-move-file](check-of-the-move-file.md) | An independent check of the move file |
| [nova-campaign](nova-campaign.md) | What has run on a real cloud |
| [check-of-the-maintenance-commands](check-of-the-maintenance-commands.md) | An independent check of the maintenance commands |
| [check-of-the-fast-drain](check-of-the-fast-drain.md) | An independent check of the fast drain |
| [check-before-0.3.0](check-before-0.3.0.md) | The packages, the upgrades and two late changes |
| [check-of-silence-and-the-data-path](check-of-silence-and-the-data-path.md) | An independent check of the workers, the trailing sweeps and the wait for silence |
| [check-of-running-disks](check-of-running-disks.md) | An independent check of running guests' disks, their hints and shared chunks |
| [check-of-0.3.0](check-of-0.3.0.md) | The last records of release 0.3.0, with local disks, and the campaigns that ran |
| [campaigns](campaigns.md) | A sample of the campaigns on the new data path, scheduler and local disks, and what did not run |
| [record-before-the-last-fixes](record-before-the-last-fixes.md) | Which promises held in a record of `afc02fca`, and why one stall came from the disk |
| [check-of-disks-path-and-record](check-of-disks-path-and-record.md) | Three independent checks before the release, and the leads that are left |
| [runs-of-ci](runs-of-ci.md) | Each full run of CI, with the causes of its failures |
| [check-of-novas-disks](check-of-novas-disks.md) | An independent check of how Nova treats the local disks that Gangway moves |
| [check-of-staging](check-of-staging.md) | An independent check of the promises, with staging |
| [check-of-the-controls-and-the-pause](check-of-the-controls-and-the-pause.md) | An independent check of the controls, the shorter pause and the room for stuck calls |
| [trial-of-staging](trial-of-staging.md) | Staging and moved definitions, tried as an operator would |
| [first-impression](first-impression.md) | The README and the operations guide, followed in a clean Debian 12 |
| [second-reading](second-reading.md) | An independent reading of the source: names that misled, two paths followed, and one small change |

## Bugs

[bugs/](bugs/README.md) has one file for each bug that reviews have found.
