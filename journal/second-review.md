# A second independent review

The reviewer wrote none of the code. It had the promises, `docs/security.md`, `docs/guarantees.md` and the first
review's scripts, and looked only for lost data, wrong answers and memory that is revealed. It took about 40 minutes,
on labs of three to five hosts on loopback.

## What broke

| | what happened | how it was known | the fix, and its test |
|---|---|---|---|
| 1 | **The real store was erased.** The control hosts came up on empty disks, or on a backup. Their real disks were then put back one host at a time. Each supervisor saw a healthy majority, and discarded its log in order to rejoin. After the third there was no ledger, and so no key to any image | on a cluster, both ways | Each log has its store's history beside it. It is not discarded for a store that lacks its decisions, and the logs of two stores are not compared. `KeepsTheRealDisksThatReturnOneByOne...` |
| 2 | **A host ended its running guest** for an older store that all other hosts disputed, because its own `data_dir` was empty. Only restarts had been held back | on a cluster | A host without a mark is not answered by a disputed store, and hears nothing of guests or images during the probation. `test_wrong_store.py` |
| 3 | **"Safe to switch off", with status 0, of a rack that ran a guest.** A restored backup said so until the first host had called: 0.7 s after the store came up, and for longer with slow hosts | on a cluster | That answer waits for the probation of 8 s. `test_wrong_store.py` |
| 4 | **A full disk made a holder disown a whole replica.** Checking an image synced its whole log, which failed for other images' frames. The replica was then dropped from the record | by reading, then in a unit test | Only the image's own frames are awaited. `StayWholeWhileTheDiskRefuses...` |
| 5 | `gangway status` said `BROKEN PROMISE` on every cluster, since the API's JSON prints absent messages as empty ones | on a cluster | The field is optional. `test_commands.py` |
| 6 | The destination of an open move was given the key of the guest's previous image, which opens a whole log in another rack | on a cluster | Only the owner and the holders get it. `OnlyItsOwnerAndItsHolders...` |
| 7 | A source that guesses a page's fingerprint is told a check of that page. The same 12 bytes were the proof that it knows a base for similar pages. It could so have had single bytes of the page decoded, and have tested them | by reading; the test shows only that the checks were equal | The two checks differ. `CheckOfBases` |
| 8 | A hostile holder can replace a frame that a disk has damaged with a wrong one, and the replica may still count | by reading | Not mended: that holder could as well refuse the frame. `docs/security.md` now says so |

The first three have one cause. The guard against a wrong store was built around the hosts' marks. It left out the
parties that have no mark: a supervisor, a wiped host, and the administrator who asks first.

**Options for 1.** A random id for each store does not tell a backup from the real store. Keeping the last discarded
log survives only one more reboot, and leaves old keys on the disk. The ledger's eras already tell both cases, so the
supervisor saves those. It costs each member one empty transaction every 2 s, and a small file when the store has changed.

**Options for 3.** Answering "not safe" for 8 s would fail a drain that ends just after its coordinator restarted.
Refusing to answer broke callers that do not retry. So a drain's own answer waits, and only the list and the report
are refused, which clients repeat. The price is up to 8 s for a drain that ends so soon after its coordinator's start.

## What held

- **The first review's ten scripts.** None shows its defect. Three needed changes: renamed fields (3), the exit status of
  `drains report` (5) and a longer wait (6b). 1a and 1b stop at their first forbidden step: the ledger
  opens no unsigned move, and a finished drain lists nothing. In 5 the disk no longer fills, since the drain books it;
  `test_full_vault.py` fills one. In 6b the suspended guest is refused and runs on, but only after 53 attempts and 4 minutes.
- **A pulled disk** showed no page, digest or key, and no nonce twice. The API showed no key.
- **By reading only:** who may read or write a frame, lanes, fetches under another tenant's seed, predicted fingerprints,
  the rules between handover and commit, the evidence for a short pause, the budget, admission, and the TLS stream.
  The first of these and the fetches were attacked later; see below.

## The open defects, mended by another engineer

| | what happened | how it was known | the fix, and its test |
|---|---|---|---|
| 9 | **The real store was lost.** Its disks came back one at a time, within one boot, to a store that had been founded meanwhile. Each counted as current and started. The members of both stores have the same ids, and Raft preferred the longer log | with real etcd: a read gave the accidental store's value | Before it restarts its member, a supervisor compares its history with those of the members that run. `StartsNoDiskBesideAStore...` |
| 10 | **A host with an unmanaged guest looked safe** for three revisions of the store after `gangway store accept`, and for one after its daemon restarted | on a cluster, by reading every revision | A daemon looks for such guests before it registers. A dispute ends only with the check-in that follows. `test_no_revision_of_an_accepted_store...` |
| 11 | A suspended QEMU guest was refused after 53 attempts and 4 minutes | on a cluster | The source asks the hypervisor before it sends a page, and the drain gives up at once. `test_a_suspended_guest...` |
| 12 | **A destination could read the frames of its guest's previous image** between its handover and the commit. It was not given the key, but has it if it was in that rack during the earlier drain | on a cluster, with a forged handover | Owning a guest permits only its current image. `test_a_destination_that_has_taken_a_guest_over...` |

**Options for 9.** A random cluster token for each store would keep an accidental store apart, but not a restored backup.
Keeping the file `current` in `/run`, off the disk, would cover both, even with silent peers. It needs a new directory on every
control host, so it was left for later. Asking the peers needs no setting. A restart now waits up to 2 s for a silent peer.

**Options for 10.** Naming every guest as unmanaged until it has been checked would raise the alert at each restart, and the names
would stay for good if the host then died. Asking first costs one call for each guest, all at once.

**Number 8 stays.** A complete fix needs a digest of each frame that a holder of the key cannot forge, which is one more hash of every stored byte.
Checking the root of every image that shares a repaired frame would be forgotten at a restart. Either would only
tell sooner that the image is lost.

## One hostile host, on a running cluster

Seven hosts in the destination rack, guests of 2 MiB that share no page, two isolated tenants, and a drain that was held open.
Each host in turn used its own certificate. It was handed every fingerprint, seed, log, extent and manifest, and the rack's key.
It asked every other host for all of them. The figures are the share of a guest's pages that it got in the clear.

| the host is | by fingerprints from the index | by those of pages that crossed the core | by frames |
|---|---|---|---|
| a neighbour that receives no guest; the source; a host of another rack | nothing | nothing | nothing |
| the destination of an ordinary guest | **100% of every guest in the rack that is not isolated**, moving or not | **100% of those that had arrived** | its own log, and the one that it mirrors |
| the destination of an isolated guest | that tenant only, even with other tenants' fingerprints under its own seed | the same | its own log |
| the mirror of an isolated guest's host | nothing of that guest | the same | all of that guest, whose replica it holds |
| a neighbour, a destination, a mirror or the source, 11 s after the drain | nothing (one fingerprint in 40 was tried) | not tried | only images that it holds |

- A mirror's frames name only pages that they also contain, so they add no fingerprint that is worth fetching.
- A host that was given replicas later read 9 of its log's 27 frames under each of three manifests. Other hosts read none.
- No host changed a byte of another's log by putting sound frames at wrong places, during the drain or after it. Frames were replayed, not forged.
- A leader said that its neighbours were full and had rebooted, and then that it was alone. In 27 s it was given no guest and no replica.
- A fetch under the wrong seed makes a holder forget those fingerprints. A destination can so make any tenant's pages cross twice.

The second row is a real limit: **a destination can read the pages of an image that it does not hold, while the drain is open.**
Every host serves a part of the index, so the fingerprints cannot be hidden from it. They had 4 bytes here, so it could also guess them.
Only a signature by the source over each offer would prove that a destination needs a page. That costs bytes on the core for
each page or proof, and was not tried. `docs/security.md` now says so plainly, and names `isolated` as the remedy.
A fetch has since come to need a ticket: see [fetch-tickets.md](fetch-tickets.md).

## What is left

- A disk that returns within one boot still starts beside another store whose supervisors are silent at that moment. `docs/store.md` warns of it.
- A backup is believed after 8 s if no host can reach it.
- No hostile leader was run while pages were moving. Only `MirrorTest` covers its effect on the choice of a mirror.
- The placement's search was not read. Its result passes through the ledger's rules, which were.
