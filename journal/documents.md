# Documents that are read once

## The guarantees

**Problem.** `docs/guarantees.md` had grown to 297 lines and 4,300 words, since every review had added its exception there. An independent
review found that it mixed what an operator is promised with how the kernel is asked, and quoted sentences that it had to read twice.

| option | why not |
|---|---|
| keep only the six promises | each would then say more than the code does |
| one more page with all the small print | it would be the old page under another name |
| **each promise and each exception in a sentence, with a link to the page of its subject** | chosen |

It now has about 110 lines and 1,200 words. The exact rules went to `drains.md`, `recovery.md` and `cap.md`, which are new, and to `tracking.md`,
`vault.md` and `security.md`. The lists of tests went to `tests/README.md`.

Three exceptions had been only in other documents, so the old page promised too much. They are now listed: an accepted store, a domain's
second copy that is resumed by hand, and a libvirtd that hangs during a pause.

## What had become false

Every path, option, configuration key, metric and link in the documents was looked up in the source. All existed, but some sentences no longer held:

- The README said that a hostile host's definitions give it root on another host. That XML is now checked.
- The alert `GangwayRecordUnreadable` was missing from the operations guide.
- The checker's list said that nothing had run under KVM, and `scaling.md` still said "names" and "shares" for fingerprints and shards.

## A first reader of the operations guide

An independent reader followed the guide at `31102ea`, in a lab of five libvirt hosts: a drain, a loss of power, and a drain back. That worked.
The reader marked 37 sentences that had to be read twice, and 18 places where the guide was silent or the programs differed from it.
The package, systemd, upgrades, the web page and most rows of the table of failures were not tried.

| what stopped the reader | now |
|---|---|
| "Image" was taken for a disk, and a libvirt fleet had none after its drain | The guide begins with seven words. It says that a domain's image is erased when its drain ends |
| The guide ended at `uncordon`, and the guests stayed away | It says so, and how to use the empty rack |
| It said that the dry run names any guest whose pause will not fit. With a limit of 5 ms it named none | **The guide was wrong.** Only pauses that read all memory are predicted |
| It said that the estimate leaves out the saving from similar pages | **Wrong too**, since [the plan counts on them](forecasts.md#real-memory) |
| `gangway image prune` failed as written, and libvirtd could be restarted before the hook existed | Both commands are mended |
| No defaults, no size for `data_dir`, no example of the progress line, no exit status for a missed deadline | All are given |
| Most of the 37 sentences had a "that" or "it" with two possible meanings, or put the exception before the rule | They are rewritten. The reader has not seen the new ones |

**Not mended in the programs**; the documents now say how each behaves:

- The dry run accepts a limit that no short pause could meet. The real drain at 5 ms had 14 aborts in 46 s, and slowed a guest by 38%.
- A repeated `drain` does not say that it ignores its options.
- A committed move has `"abort_cause": "FAULT"` in JSON, because that is the field's zero.
- `gangway status` says `silent` where all else says "unreachable". After `uncordon`, `drains watch` tells the operator to drain again.

`uncordon` also said nothing of a rack's hosts that stay cordoned. [That has been mended](second-reading.md).

## The design notes

Eight pages had 22,000 words, since each fix had added its rule and its numbers. They now keep the reasons, limits, formats and procedures. Thresholds, rare cases and single runs
are at the end of their subjects' entries here. Half the length would have cost limits that an operator must know, so the notes stopped at about 14,000 words.

Two things had become false. The source tree had libvirt under `src/guest/`. And `store.md` still told how domains are restarted after an acceptance, although Gangway restarts none.

## A manual for operators

**Problem.** An independent reader, who tried 0.2.0 as an operator would, could not follow many sentences, and distrusted the product for its README. Limits filled 39% of that page,
with rare races beside "it copies no disks". The drain guide showed one line of output. No page covered an emergency, a tenant's complaint or a whole recovery.
Earlier cuts had made the sentences short by leaving out their subjects. `docs/` had 35,400 words, against a limit of 32,000, and plain words take more room.

| option | why not |
|---|---|
| shorten the sentences again | that made the riddles |
| delete the design notes | they hold limits that an operator must know, such as the lowest cap |
| **keep what an operator sees or does, and move the rest to its own readers** | chosen |

| moved | to |
|---|---|
| emulated guests' images, replicas and restarts, and the log of arrivals. No package has those guests | [lab/emulated-guests.md](../lab/emulated-guests.md), and the lab's README |
| thresholds, quotas and mechanisms | [exact-rules.md](exact-rules.md) |
| the upgrade from protocols 5 and 6 | the changelog, beside its steps |
| the single changes of 0.3.0 | [changes-of-0.3.0.md](changes-of-0.3.0.md) |

The examples come from `scenarios/guides.toml`, on two cores of a busy machine. Most such runs had pauses over the limit, so the examples are no measurements.

**What running the guides found.**

- Just after `confirm-off`, the advice for a half-moved domain named a host "where it runs". That was the destination's empty QEMU. It is fixed.
- The old page said to "keep the lost host from starting" a domain, but not how. A host whose XML and autostart link were removed while it was off started nothing. For a domain that was left there, it started a second copy, and `status` said `RUNS TWICE`.
  The lab has no systemd, so the boot into `rescue.target` was not tried.
- `set-max-pause` does not reach a move that is open. The emergency guide says so.

**A first reader** then followed the guides in the lab, through a drain, an emergency, a complaint and a dead host. Each worked as written, but the pages left out what to do next in about twenty places.
The worst: recovery from a local disk's `.old` file did not say that it loses every write since the move; the warning about a TPM came after `virsh start`; and `RUNS TWICE` did not say which copy to end.
The pages now say so. The reader has not seen the new sentences. In the programs, `--cpu 50%` still gets a bare parser error, and `group set` accepts a group that no guest has.
