# The journal

Why Gangway is built as it is: each problem, the options that were tried with their numbers, and the
wrong guesses. [docs/](../docs/) says how it works now. An entry tells of its own day, so look at
[what was overturned](#decisions-that-were-overturned) before you rely on one. Older entries use older words:
[words.md](words.md#reading-older-entries) translates them.

[bugs/](bugs/README.md) has one file for each bug that reviews have found since.

## Pages

| entry | about |
|---|---|
| [names.md](names.md) | Offers carry a few keyed bytes for each page, not its digest |
| [claims.md](claims.md) | A claim is never released; whoever is disappointed takes it over |
| [resends.md](resends.md) | Counting resends: three hosts know of each crossing |
| [refusals.md](refusals.md) | Every refusal of a move, and how the dry run learns of it |
| [deltas.md](deltas.md) | Deltas without a cache of old pages |
| [similarity.md](similarity.md) | Below the floor: a corpus of real memory, bases, effort, `--cpu`, and runs of names |
| [transfer.md](transfer.md) | One move that fills its hosts: the window, lanes, and where the CPU goes |
| [cpu.md](cpu.md) | Winning back the CPU that reading from outside cost: tags, the cipher of TLS, the allocator |
| [speed.md](speed.md) | From the baseline towards the floor |
| [scale.md](scale.md) | A rack of 32 hosts, and the whole index |
| [page-cache.md](page-cache.md) | How a domain's pages are kept |
| [late-neighbours.md](late-neighbours.md) | Pages that wait for a late neighbour |
| [codecs.md](codecs.md) | The codec follows what is short |
| [cpu-for-each-byte.md](cpu-for-each-byte.md) | What each byte of a domain costs |
| [bound-by-cores.md](bound-by-cores.md) | At 20 Gbps the one machine is out of cores |
| [long-paths.md](long-paths.md) | Grants, lanes and codecs on paths with a delay |
| [daemon-memory.md](daemon-memory.md) | Queues follow the daemon's memory |
| [staging.md](staging.md) | Staging on the hosts, and how its gain decays |

## The pause

| entry | about |
|---|---|
| [short-pause.md](short-pause.md) | A pause that reads only what was written, and the evidence that allows it |
| [tracking-from-outside.md](tracking-from-outside.md) | Tracking writes from outside and only during a move; surviving a kill; discards; what it costs |
| [full-read.md](full-read.md) | Measuring a full read before a page crosses, and where its time goes; the figure for slowdown |
| [pause-tail.md](pause-tail.md) | The longest pauses wait for the store's disk; a leader with a slow one hands over |
| [large-guests.md](large-guests.md) | Pausing 8 GiB within 300 ms, when every pause read all memory |
| [guest-processes.md](guest-processes.md) | Starting an emulated guest, its content, and its first kind of memory |
| [serial-steps.md](serial-steps.md) | The serial steps of a domain's move, and its pause |
| [cost-of-a-move.md](cost-of-a-move.md) | A move's CPU beside virsh's, and a pause's timeline under load |
| [soft-dirty.md](soft-dirty.md) | The short pause before Linux 6.7 |

## Planning and running a drain

| entry | about |
|---|---|
| [budget.md](budget.md) | The cap: a grant counts until a second after it is acknowledged; calls to the ledger need grants |
| [placement.md](placement.md) | Placing guests by their content, and how many samples that takes |
| [admission.md](admission.md) | Which moves start when, on hosts that are finite; a model of them; booking disks |
| [orders.md](orders.md) | How many orders a rack is given, and how a coordinator takes office |
| [heavy-writers.md](heavy-writers.md) | Heavy writers on unequal machines: side by side, a short throttle, better plans; two rules of admission removed; what still misses |
| [slow-hosts.md](slow-hosts.md) | Noticing a slow host; giving its work as mirror, holder, dedup server and leader to others |
| [redirects.md](redirects.md) | No destination sets the pace: redirecting against choosing late; slow sources; what admission still needs |
| [forecasts.md](forecasts.md) | How long a drain will take, with real memory too, and which guests cannot meet their pause |
| [stalls.md](stalls.md) | One rule that ends every drain without progress, and never a slow one |
| [short-drains.md](short-drains.md) | Why a drain of small guests left the uplink idle, and what filled it |
| [stale-hashes](stale-hashes.md) | A survey checks the hashes that it samples |
| [inventory](inventory.md) | The coordinator's inventory |
| [cpu-quota](cpu-quota.md) | Holding `--cpu` in each second |
| [lowest-cap](lowest-cap.md) | The lowest cap |
| [grant-leases](grant-leases.md) | Grants that expire |
| [asking-hosts.md](asking-hosts.md) | Which hosts are asked whether they could run a domain |
| [large-fleet.md](large-fleet.md) | Work that grew with the fleet |
| [overload.md](overload.md) | Admission that follows overload |
| [failing-hosts.md](failing-hosts.md) | A destination that fails moves |
| [failover.md](failover.md) | What a failure at peak load costs a drain |
| [headroom.md](headroom.md) | Headroom, vCPUs and separate racks |
| [roll.md](roll.md) | Rolls, chosen moves and lost guests |
| [cordon-holders.md](cordon-holders.md) | Who may lift a cordon |
| [evidence-that-maintenance-is-over.md](evidence-that-maintenance-is-over.md) | What ends the hold of a rack, and lets a host be forgotten |
| [staging-control.md](staging-control.md) | A staging's record, its adoption by a drain, and rolls |

## The ledger, the store and the vault

| entry | about |
|---|---|
| [ledger-calls.md](ledger-calls.md) | A commit in one round trip, whatever arrives late |
| [commit-after-resume.md](commit-after-resume.md) | Resuming a guest before its image is synced, and what a crash in between means |
| [coordinators.md](coordinators.md) | A coordinator that is late, stale or cut off; when a guest is refused |
| [store-rejoin.md](store-rejoin.md) | Letting a member of the store vote again without losing writes |
| [wrong-store.md](wrong-store.md) | Recognising a store that is empty, older or another cluster's; silence is not evidence |
| [collected-records.md](collected-records.md) | An image's age, and every other reader of a record that can be removed |
| [vault-care.md](vault-care.md) | A vault that is full, or of the real size: reclaiming, scrubbing and restarts |
| [verdicts](verdicts.md) | A domain's record lasts for one move, and its verdict for both ends |
| [upgrade](upgrade.md) | The upgrade from protocols 5 and 6 |
| [store-removal](store-removal.md) | Removing a control host |
| [store-revocation](store-revocation.md) | Cutting a revoked member off |

## Security

| entry | about |
|---|---|
| [hostile-hosts.md](hostile-hosts.md) | What a host's certificate is worth to an attacker; checking another host's XML |
| [fuzzing.md](fuzzing.md) | Hostile replies, orders and pages under the sanitizers |
| [sanitizers.md](sanitizers.md) | What the sanitizers found in the tests, and in daemons with domains |
| [vault-access.md](vault-access.md) | Ids were taken for secrets; now the ledger says who may read and write |
| [fetch-tickets.md](fetch-tickets.md) | Showing a holder that a page was offered: more bytes, signatures or a MAC |
| [deposing-a-leader](deposing-a-leader.md) | When the coordinator replaces a rack's leader |
| [others-names](others-names.md) | Where a daemon acts on a name that another party chose |
| [hostile-limits](hostile-limits.md) | What a hostile host can still do, against what is promised |
| [vault-encryption.md](vault-encryption.md) | Where the vault's keys are, and what the cipher costs |

## Real guests

| entry | about |
|---|---|
| [libvirt-phases.md](libvirt-phases.md) | Moving a libvirt domain: calling the phases, choosing the pause, pairing RAM blocks, throttling |
| [unobserved-hosts.md](unobserved-hosts.md) | Which restarts must wait because a host ran on without reporting, and what cannot be known |
| [libvirt-domains.md](libvirt-domains.md) | Whose a domain is: taking it up, what others do to it, autostart, and which host could run it |
| [doctor.md](doctor.md) | `gangway doctor`: a move of one guest without a cordon, and a test domain that checks itself |
| [qemu.md](qemu.md) | Gangway's own launcher for QEMU, and tuning QEMU's migration for the comparison |
| [move-file](move-file.md) | One move file, and one function that decides |
| [early-definition](early-definition.md) | Defining a domain while it arrives |
| [watch](watch.md) | How QEMU waits in the last rounds, who has stopped a guest, and how a job ends |
| [stalled-storage](stalled-storage.md) | No stop while a disk's storage has stalled |
| [owners-in-prepare](owners-in-prepare.md) | Guarding the disks while a destination sets owners |
| [libvirts-own-faults](libvirts-own-faults.md) | Five faults that `virsh migrate` has too |
| [settled-state.md](settled-state.md) | Whose TPM and variables a settled domain gets |
| [parked-autostart.md](parked-autostart.md) | Autostart in a move |
| [device-state.md](device-state.md) | Device states that are large or unusual |
| [harmless-xml.md](harmless-xml.md) | XML that passes by default |
| [huge-pages.md](huge-pages.md) | Huge pages, vhost-user and Ceph |
| [shut-off-domains.md](shut-off-domains.md) | Moving a definition, as a move without a process |
| [nova.md](nova.md) | Where Gangway joins Nova |
| [nova-driver.md](nova-driver.md) | Nova's driver, and what faults on a real cloud found |
| [belongings.md](belongings.md) | What a domain owns and needs |
| [nova-gate.md](nova-gate.md) | One gate for Nova's orders, and a repair that cannot act late |
| [recovery-without-guesses.md](recovery-without-guesses.md) | Recovery without guesses |
| [restored-store.md](restored-store.md) | A store that may lack decisions makes none |

## Tests, measurements and reviews

| entry | about |
|---|---|
| [lab.md](lab.md) | Measuring the cap, striking inside a pause, and what the lab found |
| [libvirt-lab.md](libvirt-lab.md) | A libvirtd for each host of the lab, what its faults found, and the comparison with `virsh migrate` |
| [kvm-lab.md](kvm-lab.md) | A whole lab on an emulated KVM host, and what moves there showed |
| [real-size.md](real-size.md) | The lab's new keys, and every run of the real size on separate machines |
| [cost-of-the-fixes.md](cost-of-the-fixes.md) | The benchmarks before and after the fixes for correctness |
| [long-campaigns.md](long-campaigns.md) | The simulator, the sanitizers, chaos and the other long runs after those fixes |
| [first-figures.md](first-figures.md) | The benchmarks of the first design |
| [simulator.md](simulator.md) | Simulating the daemons rather than their state machines |
| [independent-check.md](independent-check.md) | What a checker written from the documents alone found |
| [promise-check.md](promise-check.md) | A verdict on each of the 96 promises, and the records behind it |
| [missing-answers.md](missing-answers.md) | Every place that reads a missing answer, record or file, and what it assumes |
| [suspicions.md](suspicions.md) | Suspicions from reading the code that proved harmless, and why |
| [second-review.md](second-review.md) | A hostile review of the store, the vault and the commit: what broke and what held |
| [third-review.md](third-review.md) | An independent review of tags, TLS, the check of XML and changed fault tests |
| [chance-failures.md](chance-failures.md) | Tests that failed by chance, and the defects behind them |
| [check-of-0.2.0.md](check-of-0.2.0.md) | An independent, partial check of 0.2.0's promises, and the bugs that it found |
| [check-of-rolls-and-the-year.md](check-of-rolls-and-the-year.md) | What did the year and the checker find at `5a4d5427`? |
| [cost-of-protocol-8.md](cost-of-protocol-8.md) | What the fixes since 0.2.0 cost the main job |
| [record-of-protocol-8.md](record-of-protocol-8.md) | The record of protocol 8, against each promise |
| [review-of-tests-of-protocol-8.md](review-of-tests-of-protocol-8.md) | Are the tests that changed with protocol 8 as strict as before? |
| [campaigns-of-protocol-8.md](campaigns-of-protocol-8.md) | The long campaigns on protocol 8 |
| [record-of-stagings-and-rolls.md](record-of-stagings-and-rolls.md) | The record of stagings and rolls, against each promise |
| [review-of-the-tests-of-cordons.md](review-of-the-tests-of-cordons.md) | Are the changed tests of cordons, rolls and the store as strict as before? |
| [review-of-the-last-changed-tests.md](review-of-the-last-changed-tests.md) | Are the last changed tests as strict as before? |
| [review-of-the-tests-of-moves.md](review-of-the-tests-of-moves.md) | Review of the changed tests of moves |
| [review-of-the-tests-of-recovery.md](review-of-the-tests-of-recovery.md) | Review of the tests that changed with the recovery from a lost host |
| [review-of-loosened-tests.md](review-of-loosened-tests.md) | Which tests and promises are still weaker than they were? |
| [record-after-the-fixes.md](record-after-the-fixes.md) | Which promises held in a record of `8446fa29` under faults? |
| [staged-owners.md](staged-owners.md) | Whose are a host's staged pages, and what may they cost? |
| [release-0.2.0.md](release-0.2.0.md) | The long checks of 0.2.0, and those that did not run |
| [order-of-ci.md](order-of-ci.md) | Why CI runs its stages in turn, and takes over 20 minutes |
| [year-of-maintenance.md](year-of-maintenance.md) | 100 drains among ordinary commands in a random order: a drain that crashed QEMU, and what grows |
| [testing-domains-in-moves](testing-domains-in-moves.md) | Testing domains that are owned only while they move |
| [review-of-changed-tests](review-of-changed-tests.md) | Did only the deleted feature's tests go? |
| [check-of-the-move-file](check-of-the-move-file.md) | An independent check of the move file |
| [nova-lab](nova-lab.md) | OpenStack in the lab |
| [nova-campaign](nova-campaign.md) | What has run on a real cloud |
| [boot-hang.md](boot-hang.md) | A guest with two processors that never boots |
| [check-of-the-maintenance-commands.md](check-of-the-maintenance-commands.md) | An independent check of the maintenance commands |
| [check-of-the-fast-drain.md](check-of-the-fast-drain.md) | An independent check of the fast drain |
| [tuning-virsh.md](tuning-virsh.md) | The best settings for `virsh migrate` |
| [separate-machines.md](separate-machines.md) | Domains of 8 GiB on separate machines: a source's speed, a full rack, and its faults |
| [check-of-staging.md](check-of-staging.md) | An independent check of the promises, with staging |
| [trial-of-staging.md](trial-of-staging.md) | Staging and moved definitions, tried as an operator would |
| [figures-of-0.2.0.md](figures-of-0.2.0.md) | Timings on the way to 0.2.0 |
| [figures-of-0.1.0.md](figures-of-0.1.0.md) | The figures of release 0.1.0 |
| [large-emulated-runs.md](large-emulated-runs.md) | Large runs with emulated guests |

## The code and the documents

| entry | about |
|---|---|
| [structure.md](structure.md) | Splitting the large classes; our thread pool and JSON printer against the libraries' |
| [clean-up.md](clean-up.md) | Cutting `Connection`, the ledger and a commit; what was deleted, with its last commit, and what stayed |
| [words.md](words.md) | Giving up a private language; the old words of these entries, and their new names |
| [building.md](building.md) | Making builds and tests quicker |
| [first-impression.md](first-impression.md) | The README and the operations guide, followed in a clean Debian 12 |
| [documents.md](documents.md) | Shortening the guarantees, and what stopped an independent reader of the operations guide |
| [second-reading.md](second-reading.md) | An independent reading of the source: names that misled, two paths followed, and one small change |
| [libvirt-layers](libvirt-layers.md) | The layers of `src/libvirt/` |
| [source-size](source-size.md) | Why `src/` is not 5,000 lines shorter |
| [release-0.1.0.md](release-0.1.0.md) | Every change of release 0.1.0 |

## Decisions that were overturned

| the old decision | in | what holds now | since |
|---|---|---|---|
| Every pause reads all memory. Pauses are rehearsed, and heavy writers take turns at their rounds | [large-guests](large-guests.md) | A pause reads only what may have changed. Only full reads take turns | [short-pause](short-pause.md), [full-read](full-read.md) |
| The image is synced inside the pause | [first-figures](first-figures.md), [speed](speed.md) | The guest resumes first, and the commit follows | [commit-after-resume](commit-after-resume.md) |
| A guest's memory is a file that the daemon maps, and is tracked for as long as the guest runs | [guest-processes](guest-processes.md) | Memory is private, is read from outside, and is tracked only during a move | [tracking-from-outside](tracking-from-outside.md) |
| A seccomp filter, a lease and inotify give the evidence, and KVM has none | [short-pause](short-pause.md#the-evidence) | The process is inspected from outside, and KVM has the short pause | [tracking-from-outside](tracking-from-outside.md), [kvm-lab](kvm-lab.md) |
| Gangway starts QEMU itself, with a preloaded library | [qemu](qemu.md) | libvirt runs the domains, and Gangway calls the phases of its migration | [libvirt-phases](libvirt-phases.md), [libvirt-domains](libvirt-domains.md) |
| Pages are placed while the destination's QEMU starts | [short-drains](short-drains.md) | No page goes until libvirt has started that QEMU | [libvirt-lab](libvirt-lab.md#against-virsh-migrate) |
| Admission tries more moves, and cuts their number after a late pause | [speed](speed.md), [short-drains](short-drains.md) | The limit follows the queue for the uplink, and critical moves always start | [admission](admission.md) |
| Only one heavy writer moves at a time. A host runs four first passes at most, and its backlog counts in a move's priority | [admission](admission.md), [redirects](redirects.md) | Critical heavy writers move side by side, and the other two rules are gone | [heavy-writers](heavy-writers.md) |
| A throttled guest writes a third of what its move sends | [short-pause](short-pause.md#the-policy) | It writes as little as a twelfth, if its rounds are short | [heavy-writers](heavy-writers.md#a-throttle-waited-for-latency) |
| The order of moves, and the choice among the last ones | [placement](placement.md#the-order-and-the-end-of-a-drain) | Moves are ranked by the time that their hosts need | [admission](admission.md) |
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
| Every host is asked about every leaving domain | [refusals](refusals.md) | Only a plan's destinations are | [asking-hosts](asking-hosts.md) |
