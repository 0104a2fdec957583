# The record of `afc02fca`, against each promise

An independent review ran `afc02fca` under load and faults, recorded what clients sent and got back, and judged that against the promises.
It used the numbers P1 to P286 and D1 to D12, which are not those of `tests/checker/PROMISE-LIST.md`. No later fix was in these programs.

"Held" means that a rule judged the promise and did not object. It covers only the part that the rule sees. Known issues were not forced, so it withdraws none of them.

## What ran

Two labs at a time shared four cores. Six records came from the review's own load and checker, which are not in the repository.

| seed | libvirt | besides plain use | requests | `virsh` commands | faults | commits | aborts |
|---|---|---|---|---|---|---|---|
| 7101 | 9.0 | high caps | 3,156 | 471 | 24 | 133 | 135 |
| 7103 | 9.0 | local disks; killed daemons, lost power | 2,667 | 358 | 34 | 110 | 133 |
| 7105 | 11.3 | wide racks; stalls, slow hosts, killed daemons, lost power | 3,098 | 490 | 36 | 178 | 105 |
| 7106 | 11.3 | local disks; lost power, a restored store | 2,858 | 351 | 40 | 81 | 121 |
| 7107 | 9.0 | faults of the store, a restored store, killed daemons | 3,054 | 451 | 30 | 164 | 109 |
| 7108 | 9.0 | local disks, wide racks; stalls, slow hosts, killed daemons, lost power | 2,527 | 299 | 30 | 69 | 96 |

The faults include each lab's first restart of its racks, and leave out short stalls. In 7103 and 7106 some hosts could take no local disks.

`tests/checker/promises` made eight more: `local-disks` (seed 7102); `stagings`, `control`, `intruders`, `operators`, `sites` and `hosts` (7104); and `rolls` (7109).
They had 55,877 requests, 196 faults and 686 commits. Their rules were matched to these numbers by reading.

## Broken

| promise | how | now |
|---|---|---|
| P5, D3 | A source that could not read its old disks reported `CHECKED` | [fixed](bugs/unreadable-disks-are-reported-as-checked.md) |
| P25, P83 | A second after the reply to `set-cap` carried up to 15 times the new cap. Steady caps held | [fixed](bugs/lowered-cap-is-passed-after-the-reply.md) |
| P59 | `after_move` was told `stopped` of a guest that had run again for over a second | [fixed](bugs/hook-is-told-that-a-restarted-guest-has-stopped.md) |
| P187, the nearest | An event advised `virsh undefine` on the host that was about to have the only definition | [fixed](bugs/placeholder-is-taken-for-a-second-copy.md) |
| P32, P46 | One suspend in a pause was lost, and one destroy of the spare copy | known issues |
| P80 | 11 pauses were over 100 ms too long. It is not shown that the shared cores caused that | known issue |

Two reasons were wrong too, and are fixed: [for a resize](bugs/early-resize-is-blamed-on-qemu.md), and [for a guest that moves on](bugs/look-loses-a-guest-that-moves-on.md).

## Held

| judged by | promises |
|---|---|
| the review's checker | P1, P6, P7, P9, P10, P14, P15, P19 to P22, P27, P28, P30, P31, P33, P34, P40, P48, P56, P62, P63, P65, P66, P70, P73, P74, P79, P84, P85, P89 to P91, P95, P100 to P103, P106, P111, P119, P129, P130, P148, P173, P180, P182, P185, P186, P193, P251; D1, D4 to D6, D8 to D12 |
| `tests/checker/promises` | P11, P12, P16, P49, P52, P58, P69, P77, P81, P82, P98, P107 to P110, P112, P114 to P116, P120 to P122, P125 to P128, P147, P149, P154, P155, P162, P163, P166, P167, P170, P172, P177, P179, P181, P183, P184, P188, P189, P191, P198, P199, P203 |

## No verdict

These did not run, or no rule judged them:

P2 to P4, P8, P13, P17, P18, P23, P24, P26, P29, P35 to P39, P41 to P45, P47, P50, P51, P53 to P55, P57, P60, P61, P64, P67, P68, P71, P72, P75, P76, P78, P86 to P88, P92 to P94, P96, P99, P104, P105,
P113, P117, P118, P123, P124, P131 to P146, P150 to P153, P156 to P161, P164, P165, P168, P169, P171, P174 to P176, P178, P190, P192, P194 to P197, P200 to P202, P204 to P232, P234 to P250, P252 to P286; D2, D7.

The load did meet P8, P17, P24, P26, P37 to P39, P42, P44, P51, P71, P99, P146, P150, P153 and P252. P97 and P233 have no verdict either: the stall below was first counted against them.

## A stall of 66 s, which came from the disk

In record 7108 two control daemons were killed in turn, while moves ran both ways at 16 Mbps. Neither uplink then carried a move for 66 s, and both leaders were deposed.

The first guess was that a leader which had forgotten its cap stayed blocked by the grants of that cap. The record rules that out.
The traffic stopped 5 s before the coordinator was killed, so before any cap could expire. It came back about a second before the first leader was deposed. Thirteen repeats of the kills showed no stall.

The machine's disk, which all labs shared, was slow for that time. The recorder syncs after each `virsh` command, with no help from Gangway:

| the recorder's syncs | count | fastest | median | slowest |
|---|---|---|---|---|
| in the stall's first 35 s; it made none later | 25 | 245 ms | 506 ms | 4.5 s |
| in the rest of the record | 274 | 0.5 ms | 3 ms | 210 ms |

Two hosts measured their disks at 0 to 14 MB/s, where an earlier probe had 485. Reads of the store took 2 to 14 s, and 0.2 s again as the traffic came back.
A leader grants only for 1.2 s after it has asked the store to confirm it. So it grants nothing while the store takes longer than that, which [keeps two leaders from granting at once](change-of-leader.md).
What else kept the disk busy is not known.

The lab shows the same stall with no daemon killed, if `gangway-slow-sync` delays each sync of the three control hosts. Moves ran both ways at 16 Mbps, in one run:

| the control hosts' syncs | the fullest second of any uplink |
|---|---|
| as usual | 14.9 Mbit |
| 0.5 s or 1 s longer, each for 20 s | 0.1 Mbit, after the first 2.5 s |
| as usual again | 14.8 Mbit, within 2.5 s |

So nothing was changed: a slow store costs time, and the moves go on by themselves. A leader may be deposed for a stall that it did not cause, which costs one more change of leader.

## Objections that were set aside

- 45 to P10 and P33, and one to P31: the review's own census had missed domains with local disks.
- Two to D10: more chunks crossed again than were reported, after losses of power. Both reports named those racks in `uncounted_racks`, as documented.
- One to P130: a guest was only parked in that rack, and had gone home, as documented.
- One to D9: a `.kept` file stayed, after the load had merged and deleted an overlay as its move ended. That is documented, and an event named it.
- Six to E11 of `tests/checker`, whose [rule was out of date](bugs/checker-forbids-a-fresh-look.md). Five were printed. The sixth was not, and that record is gone. In a new record of `rolls` with the same seed the old rule made six objections, two of them unprinted, and all were about `gone`. The new rules made none.
