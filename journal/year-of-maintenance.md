# A year of maintenance

The worst defects so far came from ordinary commands in an order that no test had tried. So [tests/maintenance](../tests/maintenance/README.md)
puts one cluster through 100 drains, with the guide's commands, `virsh` and faults between and during them. A model judges every answer.

The model's author had written none of Gangway, and wrote the model from the documents. **The same author made all three fixes below,** and read parts
of `src/` to do that. So the later changes to the model are less independent than its first version.

## Defects that it found

| what happened | cause | outcome |
|---|---|---|
| **A drain killed a guest.** A suspended domain with a disk was drained, and then drained again | It arrives with its disks inactive, and QEMU 7.2 fails an assertion in `bdrv_inactivate_recurse` if it must save it before it has run | Refused, with the remedy (112a095). QEMU 10.0 moves it |
| **`vm label NAME --group G` ended the domain's isolation,** and so did `--tenant` | CLI11's `add_flag` sets an optional to false when the flag is absent | Mended (8536f3a) |
| `doctor --trial` failed on a healthy host that had been switched off and on | The coordinator used its old connection to that host | The trial dials afresh (76f4299) |
| `drains watch` denied that an earlier drain existed | Only 20 finished drains are kept, and no document said so | Documented |
| `vm label A nobody` failed, but had labelled A. It also refuses a moving domain | One request for each domain | Documented |

Each fix has a test that failed before it.

**Telling that a domain's disks are inactive.** libvirt gives the same state and reason as for any suspended domain. A call to QEMU's monitor would taint the domain.
Counters of I/O cannot tell an idle guest from one that has never run. A note of our own would miss what `virsh migrate` brings. So Gangway reads QEMU's file locks, which only an
active disk has. That was tried with raw, qcow2, a backing file, read-only disks and a CD-ROM: all were refused, and all moved after a moment's `virsh resume`.

## Open

- **`vm create` accepts a named host that is off.** The guest is at once "rebooted" on another host, and the command succeeds. To see it, cut a host's power and create a guest
  with that `host`. Only emulated guests are created in this way. The model still objects, and did so in one run.
- **A paused drain's cap also holds back the restoring of guests.** `--seed 1 --drains 10` objected to that in three runs of three. A host of a rack that was being drained at 4 Mbps lost power, and its six
  guests were restored in other racks. Each new host fetched its own copy of the frames, 51 MB in all for 25 MB of memory, at 2.85 Mbps. So they were down for 145 s, and the model waits 90 s.
  With `drains set-cap` raised, they ran within 4 s. No promise is broken, but the guide does not warn of it. The model's patience was left as it is.
- **The control daemons' memory rises by about 0.09 MB a drain,** from 16 or 17 MB to between 24 and 26 MB for all three. That is within the test's limit, but it had not levelled off, and the cause was not found.
- **Their idle connections to the store only accumulate,** up to the most that were ever used at once: from about 30 to between 60 and 89. Seed 23 objects to that. A bound would cost handshakes
  in a burst, and was not timed.
- **The measure of the hosts' memory is too noisy for its limit,** and seed 22 objects. It is taken 15 s after a drain, but the allocator needs about 80 s. The limit was left as it is.
  After 100 drains and 100 s of rest, two daemons had 12 and 17 MB. Two that had seen only two drains had 9 and 12 MB.
- The store keeps one small key for every drain that it has forgotten, for ever, and [the definition of every domain that it has moved](check-of-rolls-and-the-year.md).
- The dry run does not foretell that a suspended domain will be refused. A disk that is plugged into such a domain would probably hide its inactive ones, and QEMU would crash. That was not tried.
- If every replica of an image is lost, `gangway events` says `restored`, and has no event for the failure that follows. `vm list` is right.

## Runs

All were on one machine of 32 cores, whose load from other work was between 30 and 280. A run took 17 to 22 minutes. About twenty shorter runs ended at one of the defects above, or at a
mistake of the model. These reached 100 drains. In all of them every answer was right, no page crossed twice without cause, and no second had more than 0.992 of its cap.

| commit | seed | moves committed, aborted | objection to growth |
|---|---|---|---|
| 7d82083 | 4 | 365, 74 | the control daemons' descriptors, from 94 to 174 |
| 7d82083 | 5 | 405, 58 | the drain's time, from 3.2 to 5.7 s, as the load rose to 280. Descriptors rose as with seed 4 |
| 98a69ac | 8 | 391, 84 | the hosts' memory, which was then measured straight after a drain |
| 88087e8 | 4 | 426, 84 | the same. These three runs had the looser limits that [a review](third-review.md#fault-tests) took back |
| 88087e8 | 5 | 443, 63 | none |
| 88087e8 | 7 | 470, 84 | none |
| 31102ea | 21 | 387, 80 | none |
| 31102ea | 22 | 365, 77 | the hosts' memory: the median went from 52 to 69 MB, among samples between 43 and 73 |
| 31102ea | 23 | 393, 126 | connections to the store: the median went from 42 to 74. The run was held for 100 s before its last sample |

The first three rows ran just before their commits were rebased, and so did the next three. Most aborts come from pausing or cancelling a drain.
The descriptors of the first rows were connections of hosts that had lost power, which the kernel drops after two hours, and connections to the store. The test now counts those apart.

At 31102ea, at the first, fifth and tenth inspection:

| | seed 21 | seed 22 | seed 23 |
|---|---|---|---|
| the standard drain, seconds | 3.0, 2.7, 3.0 | 3.0, 2.9, 3.0 | 3.3, 2.7, 2.9 |
| its CPU seconds | 3.3, 3.8, 3.1 | 3.7, 4.0, 2.7 | 2.9, 2.9, 3.6 |
| two hosts' daemons, MB | 38, 58, 74 | 43, 67, 53 | 63, 79, 29 |
| their descriptors | 44, 64, 66 | 54, 63, 65 | 54, 63, 68 |
| three control daemons, MB | 16, 21, 24 | 17, 21, 26 | 17, 21, 26 |
| their descriptors, besides the store's | 45, 53, 51 | 44, 45, 52 | 44, 45, 49 |
| the store's values, kB | 29, 61, 90 | 27, 61, 90 | 29, 65, 88 |

The vaults were empty after every `image prune --all`, and the hosts had 51 other files each time. The store grows with its events, of which it keeps 10,000.

## Does the model object?

| planted by hand | |
|---|---|
| a claim is granted twice | caught within ten drains |
| a domain's autostart does not follow it | caught within twenty |
| a descriptor leaks at each move | **missed** by a run of 30 drains, where it made 7 between samples against a limit of 10. Two longer runs ended early, at the trial's defect and at `vm create` |

## Where the model was wrong

These were changed after an objection, because the documents allow what Gangway did:

- A move may be aborted if its domain was edited in the last few seconds.
- A restart may be reported twice if several hosts are off.
- Revoking a certificate cuts connections, so hosts may not answer for a moment.
- A domain gets another name if Gangway still lists an earlier one under its own.
- `doctor` finds a problem with a place that is being drained, and `uncordon` refuses it.
- A paused drain lets a restore have the default cap.

One objection is left. A domain that `virsh migrate` moved a second after its boot arrived with other memory, by its own log. That was QEMU's own migration,
and no move of Gangway's had touched that process. The cause was not traced, and the model still objects to it.

## Not covered

A loss of power in the middle of a move, corrupt disks, short limits on pauses, full hosts, hooks, a wrong store, upgrades and KVM. Other tests have most of those, but not after a long history.
