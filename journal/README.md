# The journal

Why Gangway is built as it is: each problem, the options that were tried with their numbers, and the
wrong guesses. [docs/](../docs/) says how it works now. Older entries use older words:
[words.md](words.md#reading-older-entries) translates them.

| entry | about |
|---|---|
| [names.md](names.md) | Offers carry a few keyed bytes for each page, not its digest |
| [claims.md](claims.md) | A claim is never released; whoever is disappointed takes it over |
| [resends.md](resends.md) | Counting resends: three hosts know of each crossing |
| [deltas.md](deltas.md) | Deltas without a cache of old pages |
| [similarity.md](similarity.md) | Below the floor: a corpus of real memory, bases, effort, `--cpu`, and runs of names |
| [budget.md](budget.md) | The cap: a grant counts until a second after it is acknowledged |
| [speed.md](speed.md) | From the baseline towards the floor |
| [large-guests.md](large-guests.md) | Pausing 8 GiB within 300 ms while others write 500 MB/s. Overturned by [short-pause.md](short-pause.md) |
| [real-size.md](real-size.md) | The lab's new keys, and every run of the real size on separate machines |
| [transfer.md](transfer.md) | One move that fills its hosts: the window, lanes, and where the CPU goes |
| [short-pause.md](short-pause.md) | A pause that reads only what was written, and the evidence that allows it |
| [pause-tail.md](pause-tail.md) | The longest pauses wait for the store's disk; a leader with a slow one hands over |
| [full-read.md](full-read.md) | Measuring a full read before a page crosses, and where its time goes; the figure for slowdown |
| [kvm-lab.md](kvm-lab.md) | A whole lab on an emulated KVM host, and what moves there showed |
| [placement.md](placement.md) | Placing guests by their content, and how many samples that takes |
| [redirects.md](redirects.md) | No destination sets the pace: redirecting against choosing late; slow sources; what admission still needs |
| [heavy-writers.md](heavy-writers.md) | Heavy writers on unequal machines: side by side, a short throttle, better plans; two rules of admission removed; what still misses |
| [admission.md](admission.md) | Which moves start when, on hosts that are finite; a model of them; booking disks |
| [slow-hosts.md](slow-hosts.md) | Noticing a slow host; giving its work as mirror, holder, dedup server and leader to others |
| [forecasts.md](forecasts.md) | How long a drain will take, and which guests cannot meet their pause |
| [orders.md](orders.md) | How many orders a rack is given, and how a coordinator takes office |
| [coordinators.md](coordinators.md) | A coordinator that is late, stale or cut off; when a guest is refused |
| [stalls.md](stalls.md) | One rule that ends every drain without progress, and never a slow one |
| [ledger-calls.md](ledger-calls.md) | A commit in one round trip, whatever arrives late |
| [commit-after-resume.md](commit-after-resume.md) | Resuming a guest before its image is synced, and what a crash in between means |
| [store-rejoin.md](store-rejoin.md) | Letting a member of the store vote again without losing writes |
| [wrong-store.md](wrong-store.md) | Recognising a store that is empty, older or another cluster's; silence is not evidence |
| [collected-records.md](collected-records.md) | An image's age, and every other reader of a record that can be removed |
| [hostile-hosts.md](hostile-hosts.md) | What a host's certificate is worth to an attacker |
| [vault-access.md](vault-access.md) | Ids were taken for secrets; now the ledger says who may read and write |
| [guest-processes.md](guest-processes.md) | A guest's process, its memory and the tracking of its writes. Largely overturned by the next |
| [tracking-from-outside.md](tracking-from-outside.md) | Tracking writes from outside and only during a move; surviving a kill; discards; what it costs |
| [short-drains.md](short-drains.md) | Why a drain of small guests left the uplink idle, and what filled it |
| [qemu.md](qemu.md) | Fitting stock QEMU, and tuning its own migration for the comparison |
| [libvirt-phases.md](libvirt-phases.md) | Moving a libvirt domain: calling the phases, choosing the pause, pairing RAM blocks, throttling |
| [libvirt-domains.md](libvirt-domains.md) | Whose a domain is: taking it up, what others do to it, autostart, and which host could run it |
| [libvirt-lab.md](libvirt-lab.md) | A libvirtd for each host of the lab, what its faults found, and the comparison with `virsh migrate` |
| [scale.md](scale.md) | A rack of 32 hosts, and the whole index |
| [lab.md](lab.md) | Measuring the cap, striking inside a pause, and what the lab found |
| [simulator.md](simulator.md) | Simulating the daemons rather than their state machines |
| [independent-check.md](independent-check.md) | What a checker written from the documents alone found |
| [second-review.md](second-review.md) | A hostile review of the store, the vault and the commit: what broke and what held |
| [third-review.md](third-review.md) | An independent review of tags, TLS, the check of XML and changed fault tests |
| [fetch-tickets.md](fetch-tickets.md) | Showing a holder that a page was offered: more bytes, signatures or a MAC |
| [first-impression.md](first-impression.md) | The README and the operations guide, followed in a clean Debian 12 |
| [vault-encryption.md](vault-encryption.md) | Where the vault's keys are, and what the cipher costs |
| [vault-care.md](vault-care.md) | A vault that is full, or of the real size: reclaiming, scrubbing and restarts |
| [doctor.md](doctor.md) | `gangway doctor`: a move of one guest without a cordon, and a test domain that checks itself |
| [structure.md](structure.md) | Splitting the large classes; our thread pool and JSON printer against the libraries' |
| [cpu.md](cpu.md) | Winning back the CPU that reading from outside cost: tags, the cipher of TLS, the allocator |
| [building.md](building.md) | Making builds and tests quicker |
| [chance-failures.md](chance-failures.md) | Tests that failed by chance, and the defects behind them |
| [words.md](words.md) | Giving up a private language; the old words of these entries, and their new names |
| [first-figures.md](first-figures.md) | The benchmarks of the first design |
