# What did the year and the checker find at 5a4d5427?

Every run here used the programs of `5a4d5427` and libvirt 9.0, unless it says otherwise. Two labs shared three cores, and for some minutes three did. **The verdicts are model-labelled.**

## The year

| seed | how far | objection | cause |
|---|---|---|---|
| 1 | 2 drains | A rack that was switched off was no longer safe | The model's. It did not know of `--stays-off` |
| 1 | 101 drains in 27 minutes; 336 commits, 62 aborts | The store's "other records" crept from 65 to 70 | The model's. It did not know of saved definitions, or of a drain's record of stalls |
| 2 | 30 drains, then stopped for its cores | none | |

In the whole run every answer was right, 647,336 pages crossed once each, and the fullest second had 0.989 of its cap.

The model now demands "not safe" while a host is off without `--stays-off`, and "safe" with it. It allows one saved definition for each domain that was handed over, and one record of stalls for each drain that is kept.
**Nothing removes the saved definition of a domain that is gone.** There were 19 at the end, for four names. Gangway cannot tell a deleted domain from one whose host is lost.

## The checker

A run takes 3 to 17 minutes on a core and a half. All 21 would need about 300 core-minutes.

| run | minutes | requests | faults | commits | objections |
|---|---|---|---|---|---|
| `hosts` | 11 | 7,850 | 24 | 57 | 0 |
| `domains` | 17 | 14,248 | 47 | 150 | 4, all the rules' |
| `control` | 11 | 9,313 | 32 | 68 | 1, a known limit |
| `sites` | 6 | 5,906 | 28 | 31 | 0 |
| `rolls` | 6 | 5,276 | 15 | 63 | 3, all the rules' |
| `stagings` | 5 | 4,385 | 8 | 29 | 2, both the rules' |
| `definitions` | 3 | 2,939 | 9 | 16 | 0 |

Their seed was 7. With seed 8 and the mended rules, two rounds of `rolls` and one of `control` had no objection. No other run was made.

| objection | cause | now |
|---|---|---|
| A pause of 5.5 s, under a limit of 5 s | The known limit of overloaded hosts. Three labs ran then, and it took 1.7 s to stop the guest. The report counted it | It stands. It showed only once the rule's slack had gone from 1 s to 0.25 s |
| A second, paused copy of a domain (three objections) | The source of an owner's `virsh migrate` lost power, and libvirt kept the waiting QEMU for over five minutes. Gangway left it alone, and called its rack not safe | Exactly that is excused, unless Gangway has opened a move to that host |
| Status 3 of a safe drain | It named a domain that was down, as the manual says | The rule demands 3 then |
| A return lifted a cordon without an event (two) | Its event is of the kind `drain`, and says "uncordoned" | That counts |
| A roll did not stage its second rack | It may, if it says why | The rule demands one or the other |
| A staged drain resent or doubted without a fault (two) | The fault came between the staging and the drain | Faults count from the staging's start |

## Rolls, stagings and moved definitions

`verdicts/rules/` has rules for groups L to N now, and `test_rules_of_*.py` shows with 53 doctored records that they can object.
L9 and L11 have no rule, nor has Nova's group O. `verdicts/occasions.py` names what each rule leaves out. The new runs cut no host's power in a move.

The recorder itself plays a roll's commands, so that it sees the rack's QEMUs at that moment. It reboots the hosts only after the command has ended, and one by one, since a roll that waits for nothing would pass otherwise.
