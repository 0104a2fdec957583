# Administrators in the simulator

## The problem

Since 0.2.0, 54 bugs were in rolls, cordons and returns, and a third of each review's finds were in earlier fixes. All were found by reading, and each got a script that takes 15 s of a lab.
The simulator ran the shipping coordinator, but never started a roll. The records of cordons are to be redesigned, so a check was needed that does not depend on them.

## What the audit may know

| option | why, or why not |
|---|---|
| Read the places' records, and check their holders | Not built. It would repeat the product's rules, and go with them |
| Ask `gangway status` whether a place is cordoned | Not built. It would miss a guest that enters past a cordon |
| **Record what each administrator sent and was told, and judge where guests really go** | Chosen |

A cordon that ends too soon does no harm until a guest comes. So one more client aims a `vm move` at a closed place twice a second.

An `uncordon` ends its administrator's promise when it is sent, even if it is refused. Only its text tells "refused" from "lifted yours, and names the others".
A "safe" that overlaps such a command promises nothing. That happens in 31% of the seeds.

A roll's hold is judged by the machines alone: a command runs, or a reboot is due. `--ran`, `--rerun`, `--no-reboot` and `--ended` are given only when true.
Colleagues wait while such a word is on its way, since it names no run of a command, and would also end a newer hold.

## Planted bugs

The first seed that caught each, counted from 1. The workload has changed a little since the first column.

| `tests/planted/` | at first | with the habits below |
|---|---|---|
| `join-a-drain-without-a-cordon` | 2 | |
| `let-two-returns-wait-for-each-other` | 7 | |
| `forget-a-cordon-with-its-host` | 14 | |
| `free-a-rack-by-cancelling-its-roll` | 16 | |
| `forget-a-reboot-in-a-repeat` | 22 | |
| `run-a-command-before-the-last-reboot` | 22 | |
| `lift-a-colleagues-cordon-after-a-roll` | 23 | |
| `let-anybody-lift-a-rolls-cordon` | 26 | |
| `take-a-roll-with-its-cordon` | 49 | |
| `miss-a-scheduled-shutdown` | 67 | |
| `start-a-roll-again-for-a-repeat` | 144 | |
| `lift-a-cancelled-rolls-cordon` | none of 400 | 171 |

[A command that runs under a colleague's cordon](bugs/repeated-roll-runs-its-command-without-a-cordon.md) was planted too, and got past 400 seeds, and 240 with those habits.

**A wrong guess:** that more interference finds more. At first 69% of the seeds cancelled a roll under its client, and 24% finished one. Now a roll with a client is left alone three times in four,
each administrator's commands fail at a rate of their own, and each seed leaves out two fifths of the commands. Then 38% finish a roll.

## Pinned seeds

Eleven tests replayed a seed that had once found a bug, but any change gives a seed another story. Scripted cases replace them, and each asserts its path. Each old fix was taken out again, where that is one line:

| case | seeds of 10 that fail without the fix |
|---|---|
| `RefusedCopy` | 0 at first; 10 once the mirror makes its first try late |
| `RestoreOnAHungDisk` | 10 |
| `ReturnAndDeparture` | 6 |
| `HangBeforeAPause` | 1, which is the one whose hang is aimed at the pause |
| `RestoreOnAnEmptyAndFullDisk` | **0**, with a full, a slow or a nearly full disk. It reaches the restore, but only `Images.AreNotAllHereWhileTheDiskRefusesTheirFrames` guards that fix |
| `SourceLostBesideAnOldList`, `DestinationLostBesideAnOldList` | not tried: their fix was a redesign |

The two seeds with too few resends had no known cause. `ResendOfADomain` and `ResendAfterAStaging` force resends, under the faults that those seeds had.

## A domain that was started by hand in a safe rack

Seed 198 objected when `vm settle` left a domain on its source, in a rack that an administrator had been told was safe. `virsh start` had run it there after that promise, and its move away had been stranded.
The audit already let such a domain stay through an abort, since Gangway did not bring it. It now lets it stay through an award too, but only if it was booted there after the promise, is still defined there, and is shut off.

We did not make `vm settle` refuse. Every drain's hold counts as "told safe", so that would also keep a colleague from settling a stranded move on the source of a drain that waits for it.

## New seeds before release 0.3.0

A seed takes about half a second of one core, so the 50,000 that were wanted did not fit. `--administrators` ran 11,440 seeds from 7,100,001 on: 5,040 at aef0cc64, 3,000 at 722371d0, and 3,400 on the release's source. Three had an objection, all of one kind.

**Seed 7,100,185: "d1 enters r1b, while ann relies on a roll that has called r1 safe".** Ann's command failed, and her roll stopped. The host rebooted all the same, and libvirt's own autostart started the domain there, which the audit allows.
A colleague went on with the roll, which drained the rack again. The host lost power in that move. When it was back, Gangway started the domain in libvirt's place, as it does for one whose autostart it has parked.
So Gangway brought nothing into the rack, and the roll no longer called it safe. We think that the audit is too strict here: it excuses libvirt's autostart, but not the same start when a move has delayed it. **The audit was not changed**, and nobody else has read this case.

Seed 7,105,252 has the same steps. In seed 7,110,558, which fails on the release's source, an administrator's `virsh start` had put the domain on the safe host, and the later drains of that host said that it was not safe.
