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
| a block job, a transient disk, a device that blocks migration | libvirt's Begin | calls Begin, unless the domain has a job |
| a `before_move` hook that is missing or not executable | `MoveHooks::before_move` | looks for the program |
| an unread `pty` channel | `would_empty_a_channel` | sees whether the terminal stays full for a second |

These are not foretold. In `tests/defects/answers/`, `dry_run_misses_a_hooks_veto.py`, `dry_run_misses_a_start_that_fails.py` and `dry_run_misses_a_base_image_among_many.py` show them, and are expected to fail.

- **The veto of `before_move`.** The hook may act, and a dry run must not. An existing hook would ignore a variable that told it not to, and a second, harmless hook would not bind the first. This is the only one that a drain refuses at once.
  No fix is possible: a hook is any program, and one that takes a ticket from a service, and vetoes if there is none, answers only by taking it. A dry run that ran it would change the drain's outcome.
- **What only a started QEMU shows,** such as a device model that the destination's QEMU lacks, or a console's fixed port that is taken there. To start that QEMU would open the domain's disks and take its memory there, which a dry run must not. `gangway doctor --trial` tries a plain domain.
- **A copy that is a block device, or a base image's data file,** with other content. The need `content` is made only for regular files that the XML names, and no more was tried. The move compares both. `dry_run_misses_a_data_file_of_other_content.py` shows it, and is expected to fail.
- **What passes by itself:** a pending `virsh reboot`, or a backup that has the domain's job. The drain waits for those.
- Needs about base images and other files that a domain only reads, if they take over 2 KiB in a record that is large already. Those about [the files that it writes](bugs/dry-run-misses-a-disk-among-many.md) always fit.
  The record is bounded because every host is sent its needs. The move compares those files all the same.
