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
  No new attack on a running cluster was made on these.

## What is left

- A member's disk that returns within one boot counts as current, and starts beside a store that was created meanwhile.
  Both have the same etcd cluster id. `docs/store.md` warns of it. Not reproduced.
- A daemon that restarts registers with no unmanaged guests, and names them again after it has asked the ledger about each.
  For that moment its host can be called safe. The same holds just after `gangway store accept`. Not reproduced.
- A backup is believed after 8 s if no host can reach it.
- The placement's search was not read. Its result passes through the ledger's rules, which were.
