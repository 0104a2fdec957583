# Are the tests that changed with the fast tail as strict as before?

A fault test may not get easier. So a reviewer who wrote none of it read each test that was changed, replaced or removed from `02add74b` to `acb7f2e1`.
**The verdicts here are model-labelled.** They come from reading. The last section says what was run.

## Weaker

| test | how | what would restore it |
|---|---|---|
| `DomainsTest.AGuestThatStopsAfterItsMoveWasStillMoved`, removed in 28159f9a | It guarded [a moved guest that was called not moved](bugs/moved-guest-is-called-not-moved.md). A later answer now names such a guest on purpose, as "was moved to B, but". `SightingsTest.ALaterAnswerLooksAgain…` asserts that the stored result stays, but not that the entry has its `destination`. Only a guest that runs elsewhere has its wording tested | Assert that `destination`. The product is right today |
| The simulator's audit of resends, in fd281aca | A drain's unreadable record is a failure, and so allows counted resends. But any such record, at any time, now excuses both drains of its seed. That is 9 of the first 24 seeds of `--unreadable` | Excuse only the drain whose own record was unreadable while it was open |

Both have since been restored in that way.

## Wrong before

The simulator's audit of safe places (3ff2cd4b) now admits one more case, and rightly. An owner has started a domain on a host that was called safe, its move has failed there, and Gangway makes up for the autostart that libvirt owed.
The exemption needs an earlier boot of that domain on that host since the promise, so Gangway's first start cannot excuse itself. A roll's rack has no exemption, and the new QEMU still counts against a later "safe".

## As strict, or stricter

| test | change | verdict |
|---|---|---|
| `test_a_source_that_has_restarted_does_not_claim…` in `test_last_copies.py` | Replaced by `test_it_claims_a_check_only_if_it_knows_what_was_sent` | Stricter. One missing note of two must give `SKIPPED`, and the disks are compared. That case is slow, as the old one was |
| `restarted_source_never_checks_its_disks.py` | Replaced by `test_check_of_left_disks.py` | Stricter, and in CI. It also wants the report, and all disks kept |
| `aborted_move_leaves_a_backing_file_in_the_way.py` | Replaced by `test_merged_backing_files.py` | Stricter: the same steps, and the disks are compared |
| `test_a_transient_domain_does_not_get_its_old_disks_back_unasked[True]` | It follows the refusal's advice, with `--disk` | Stricter. It was expected to fail, and now also starts the domain |
| The hostile hosts of 3884ce20 | They ask for both lists | As strict. The new key is worked out in the test, but a wrong one cannot pass unseen: each attack on running guests first needs the pages of a guest that is not isolated |
| `HostileSource.CannotMakeTheCountOfResendsTakeMemoryWithoutEnd` | Its source sends fingerprints when asked for `only` some frames, since `parts` has gone | As strict. The old count set both fields in the same request, and the limit is the same |
| `hide-a-resend.patch` | Moved to the new loop | The same planted bug |
| `History.ForgetsTheOldestDrain` | Replaced by `KeepsEveryOpenDrainAndTheLatestToFinish` | As strict for finished drains. Open ones are bounded by their own limit |
| `tests/sim/uplinks.cc` | Up to four destinations and 32 hosts | The older cases have one or two destinations, and for those each move goes where it went. The higher cap is only for seeds that CI does not run |
| `page_cache_test.cc`, `small_cluster.cc`, `full_host.py`, `machines.py`, `fuzz/move.cc`, the scheduler's fixtures | New signatures and options | No assertion changed |
| `routes_test.cc`, `test_domain_belongings.py`, `test_domain_tenants.py`, `test_chosen_moves.py` | More is asserted | Stricter |
| The scripts that lost `# Open:` | Only comments | Their steps are the same |

`scenarios/two-racks.toml` gives up after 7 minutes, where it had 6. It has also gained 128 resident guests, and no test runs it.

## What no test covers

- `Bypass`, `Witness` and `ListBypassed` are not among the replies that `tests/fuzz/replies.py` spoils, nor among the calls that must be denied once a drain is over.
- Each test of a check after the commit plants a write. None shows that an equal disk then becomes an ordinary `.old` file.
- Unplugged virtio-mem in huge pages, and the [permit for a torn copy](bugs/permit-boots-a-torn-copy.md), have only slow scripts, which CI does not run.

## What was run

| on the real programs | result |
|---|---|
| A destination returns with its images as they were in mid-move, while the commit waits | [The torn copy booted](bugs/permit-boots-a-torn-copy.md). It no longer does |
| A transient domain's move is aborted just before the handover, and its source is off | [The destination's copy booted](bugs/transient-copy-boots-beside-its-owner.md). It no longer does, whichever host is heard first |
| While the commit waits: `managedsave`, a paused start, a start with no daemon, and `vm settle` on each end | No write was lost, and both requests were refused. `vm list` calls the stopped domain running until the commit |
| SIGTERM to a source as it reads 1 GiB with an unseen write | The next daemon found the write, and kept the disks |
| A check after the commit, with the paused copy destroyed, 4 KiB clusters and lazy refcounts | No false alarm |
| Two drains at once into a rack of three or five, with an isolated tenant and in three runs a staging. Its daemons stall in turn for up to 350 ms | Six runs of about 43,000 pages each. None crossed twice |
| The same with Linux domains and no isolated tenant, into a rack of four | Three runs of about 75,000 pages each. None crossed twice, and each audit passed |
| The source's daemon dies in the pause, beside `virsh setvcpus`, `destroy` or `suspend` | Only the [known loss of a suspend](bugs/suspend-in-the-pause-is-lost.md) |
| `drains watch`, `drains report` and a dry run after a `vm move`, as its guests are saved, renamed, drained and returned, and their host is lost | Each exit status was right |
