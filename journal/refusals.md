# Every refusal of a move, and how the dry run learns of it

The dry run and the doctor must name each guest that a drain would refuse at once. This list comes from reading each error that a move can throw before its root is sent.

| refusal | decided in | the dry run |
|---|---|---|
| a manager, a device of the host, snapshots, `cache=unsafe`, a missing guard | `ledger::why_it_must_stay` | reads the same record |
| asleep, crashed, paused by a disk's error, saved once, inactive disks, a replaced or exchanged image, a shared TPM | `Domain::why_unmovable` | calls it |
| a pause that cannot fit | `PauseForecast` | has it made |
| no room, no libvirt, a full or failed vault disk | the plan, `Moves::receive` | makes the same plan |
| machine, CPU, networks, secrets, storage, a namesake, a UUID that is defined there, an access that is not allowed | needs, `checked_xml` | asks the same needs |
| a file of another domain, the distribution's firmware as a disk | `checked_xml` | the needs `alone` and `medium` call the same functions |
| a data file that is another file, or is not allowed | `DestinationDisks` | it has the needs of a disk |
| a copy with other content | `SourceDisks::check_copies` | the need `content` compares a sample, and then the planned hosts [read all of it](bugs/dry-run-misses-a-difference-outside-the-sample.md) |
| local files that do not fit together, or share a path | `ArrivingFiles` | [adds them up](room-for-local-files.md) for each planned host |
| a block job, a transient disk, a device that blocks migration | libvirt's Begin | calls Begin, unless the domain has a job |
| a `before_move` hook that is missing or not executable | `MoveHooks::before_move` | looks for the program |
| an unread `pty` channel | `would_empty_a_channel` | sees whether the terminal stays full for a second |

These are not foretold. `tests/defects/answers/dry_run_misses_a_hooks_veto.py` shows the first, and is expected to fail.

- **The veto of `before_move`.** The hook may act, and a dry run must not. An existing hook would ignore a variable that told it not to, and a second, harmless hook would not bind the first. This is the only one that a drain refuses at once.
  No fix is possible: a hook is any program, and one that takes a ticket from a service, and vetoes if there is none, answers only by taking it. A dry run that ran it would change the drain's outcome.
- **What only a started QEMU shows,** such as a property that the destination's QEMU lacks. ([A missing device](bugs/dry-run-misses-a-refusal-by-qemu.md) is foretold.) To start that QEMU would open the domain's disks and take its memory there, which a dry run must not. `gangway doctor --trial` tries a plain domain.
  Such a domain was tried for two minutes, with a pause each time if loading failed. Now the destination remembers its QEMU's words for a minute, refuses at once, and gives them as its answer to the need `welcome`. The source does the same for a stream of an unknown kind. Counting equal reasons at the coordinator would have told the dry run nothing.
  A QEMU that cannot load closes its stream as one that can. So only its log shows the refusal, and from QEMU 9.1 on, Finish.
- **What passes by itself:** a pending `virsh reboot`, or a backup that has the domain's job. The drain waits for those.
- A neighbour that writes a file which the domain only reads, if such needs take over 2 KiB in a record that is large already. Those about [the files that it writes](bugs/dry-run-misses-a-disk-among-many.md) always fit. So does `content`, which takes the place of `copy`.
  The record is bounded because every host is sent its needs. The move compares those files all the same.
