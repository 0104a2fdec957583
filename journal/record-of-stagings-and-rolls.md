# The record of stagings and rolls, against each promise

An independent review ran `5a4d5427` under load and faults, recorded what clients sent and got back, and judged that against the promises.
It aimed at what [the last record](record-after-the-fixes.md) had left out, and has the same numbers, P1 to P212.

**162 held, 8 were broken in the records, 6 more were broken by a new script, and 36 were not exercised.**
In 15 records, with 49,930 requests, 622 commits and 356 faults, no guest resumed with other memory or ran twice, no "safe" was false, and no count of resends was wrong.

"Held" means only that no rule objected to these records. The older open scripts of `tests/defects` were not run, and they break some promises that held here.

## New bugs

Each script showed its bug twice of twice, and its control passed. All but the last were found by reading. No random round had one.

- [The repeat of a roll's first request runs the whole roll again](bugs/repeat-of-a-rolls-first-request-starts-it-again.md).
- [Two drains put a group's definitions on one host](bugs/two-drains-put-a-groups-definitions-on-one-host.md), with no fault.
- [A staging between two silent racks passes a lowered cap](bugs/staging-passes-a-lowered-cap-in-silent-racks.md).
- [A repeated `stage` acknowledges a cap that no rack has](bugs/repeated-stage-acknowledges-a-cap-that-no-rack-has.md).
- [The repeat of a dropped, staged drain drains its rack again](bugs/repeat-of-a-dropped-staged-drain-drains-again.md).
- [Staged pages pass `staging_disk`](bugs/staged-pages-pass-staging-disk.md). That had been seen before, but had no entry.

## The records

| guests | run | requests | commits | faults |
|---|---|---|---|---|
| domains, libvirt 11.3 | seed 301: calm, power, all | 2,262 | 25 | 20 |
| domains, libvirt 9.0 | seed 302: four rounds of stagings that are repeated, widened and redirected; rolls | 4,116 | 62 | 37 |
| domains, libvirt 11.3 | seed 303: outages, moved definitions, rolls | 4,484 | 86 | 62 |
| domains, libvirt 9.0 | seed 304, QEMU not root, caps of 3 to 6 Mbps: control hosts, disks, daemons, outages | 3,673 | 36 | 44 |
| domains, libvirt 11.3 | seed 306, four operators: restarts, stagings | 1,956 | 42 | 41 |
| domains, libvirt 9.0 | seven new stories: limits of stagings, kinds of domains, shutdowns, rolls, settings, shares, definitions | 4,083 | 98 | 23 |
| domains, libvirt 11.3 | the ten earlier stories, with settles and the faults behind known bugs; one of them twice | 6,745 | 43 | 27 |
| domains, libvirt 9.0 | a backup is restored and accepted; the coordinator is revoked and removed in a drain | 1,517 | 21 | 17 |
| domains, libvirt 9.0 | two upgrades from `67402373`, with a stopped roll and an open staging | 4,301 | 63 | 36 |
| emulated guests | `control`, seed 131 | 7,431 | 58 | 30 |
| emulated guests | `disks`, seed 131: old disks, every replica lost | 6,316 | 20 | 12 |
| emulated guests | `intruders`, seed 132: an unreadable record, poor leaders, `--cpu` | 3,046 | 68 | 7 |

The emulated guests were recorded and judged by `tests/checker/promises`. The domains' lab is like that of `tests/defects/lib/recorded_lab.py`; its rounds and rules are not in the repository.
Commits include moved definitions. Faults include the three restarts with which each lab of domains begins. The upgrades count only for the promises about upgrades, since their first rounds ran the old release.

**What did not run.** Whole runs of `disks` and `intruders` were ended after 700 s, and left no record. The shorter `disks` was interrupted in its round of hung destinations.
Two labs shared three cores, on a busy machine. For eight minutes the labs of those two runs stayed up too, beside the earlier stories and the first round of seed 304.
Random outages seldom led to a `vm settle`, so settles rest mostly on one story. No restore had an open move.

## Objections that were set aside, wrong guesses, and leads

- A `vm settle` that `vm list` had given was refused (P39). A third host had just lost power, and the refusal named it.
- A watch of 1 s was answered after 5.4 s, which is within the 10 s of P186.
- The recorder itself had stopped three supervisors for the restore (P28). Its interruption of `disks` left an open drain, and ended three commands and three daemons.
- The first upgrade looked for `MISMATCH` in `status`. It is in `host list`, where the second found it.
- A drain, unlike a staging, keeps a lowered cap when both of its racks are cut off from the coordinator.
- Two domains with one path for their firmware variables were sent to one host together, in twelve ways. One always stayed, and both kept their variables.
- **A lead.** After both upgrades, the old release's staging said of every guest that its host "has lost staged pages". Its drain then sent no page twice. The old logs have no lists of guests.

## Verdicts

An occasion is one check that held in a record of domains, so a state that is read often counts often.

| promise | verdict | occasions | objections and limits |
|---|---|---|---|
| P1 | held | 302 |  |
| P2 | **broken** | 361 | 1 × a domain whose destination's daemon and QEMU die in Finish ends shut off (known) |
| P3 | held | 302 |  |
| P4 | held | 308 |  |
| P5 | held | 381 |  |
| P6 | held | 1,895 |  |
| P7 | held | 1,482 |  |
| P8 | held | 309 |  |
| P9 | held | 1,408 |  |
| P10 | held | 635 |  |
| P11 | held | 194 |  |
| P12 | held |  | Emulated guests |
| P13 | held |  | Emulated guests. Only a guest with every replica lost |
| P14 | held | 2,474 |  |
| P15 | held | 339 |  |
| P16 | held |  | Emulated guests |
| P17 | held | 230 |  |
| P18 | held | 6 | Only answers without a majority |
| P19 | held | 67 |  |
| P20 | held | 238 |  |
| P21 | held | 6 |  |
| P22 | held | 208 |  |
| P23 | held | 12 |  |
| P24 | held | 43 |  |
| P25 | **broken** (script) | 698 | `cap/staging_passes_a_lowered_cap_in_silent_racks`, `cap/repeated_stage_acknowledges_a_cap_that_no_rack_has` |
| P26 | held | 358 |  |
| P27 | held | 218 |  |
| P28 | **broken** (script) | 121 | through P25 |
| P29 | not exercised |  | Needs hardware |
| P30 | held | 573 |  |
| P31 | held | 973 |  |
| P32 | **broken** | 21 | 2 × a suspend in the pause is lost (known) |
| P33 | held | 719 |  |
| P34 | held | 194 |  |
| P35 | held | 3 | Only with the daemons coming back too |
| P36 | held | 45 | Not in a boot without the hook |
| P37 | held | 485 |  |
| P38 | **broken** | 747 | 1 × a domain whose destination's daemon and QEMU die in Finish ends shut off (known) |
| P39 | held | 4 |  |
| P40 | held | 295 |  |
| P41 | held | 1 | Only the TPM and the variables |
| P42 | held | 1 |  |
| P43 | held | 1 |  |
| P44 | held | 12 |  |
| P45 | held | 1 |  |
| P46 | **broken** | 943 | 2 × a suspend in the pause is lost (known); 1 × a destroy of the spare copy is lost (known) |
| P47 | held | 857 |  |
| P48 | held | 1 | Only the event `destroyed` |
| P49 | held | 2 |  |
| P50 | held | 87 |  |
| P51 | held | 153 |  |
| P52 | held | 2 | Only snapshots |
| P53 | held | 1 | Only namesakes |
| P54 | held | 1 | Only a large display and an empty drive |
| P55 | held | 1 |  |
| P56 | held | 319 |  |
| P57 | held | 1 | Only a backup job |
| P58 | held | 311 | Not the timeout |
| P59 | held | 1,051 |  |
| P60 | held | 255 |  |
| P61 | held | 1 |  |
| P62 | held | 8,850 |  |
| P63 | held | 14,909 |  |
| P64 | not exercised |  |  |
| P65 | held | 230 |  |
| P66 | held | 681 |  |
| P67 | held | 117 |  |
| P68 | held | 1 | Only that the host was not safe |
| P69 | held |  | Emulated guests |
| P70 | held | 535 |  |
| P71 | held | 230 |  |
| P72 | held | 1 |  |
| P73 | held | 240 |  |
| P74 | held | 80 |  |
| P75 | held | 381 |  |
| P76 | **broken** |  | 2 × a plan of 3.9 s took 8 s (a known limit of short drains) |
| P77 | held | 1 |  |
| P78 | held | 75 |  |
| P79 | held | 190 |  |
| P80 | **broken** | 378 | 0.42 s under a limit of 0.3 s, and 6.1 s under one of 5 s. Both look like the known limit of overloaded hosts, which was not shown |
| P81 | held |  | Emulated guests |
| P82 | held | 6,599 |  |
| P83 | held | 277 | Not the effect of `set-cpu` |
| P84 | held | 76 |  |
| P85 | **broken** (script) | 698 | `cap/staging_passes_a_lowered_cap_in_silent_racks` |
| P86 | held | 1 |  |
| P87 | not exercised |  | The lab's control hosts are behind no uplink |
| P88 | held | 1 |  |
| P89 | held | 2 | Only `memory` |
| P90 | **broken** | 87 | **New:** 4 × `routes/two_drains_put_a_groups_definitions_on_one_host` |
| P91 | held | 117 |  |
| P92 | held | 2 | Only a guest that ignores the button |
| P93 | held | 218 |  |
| P94 | held | 2 | Only drains in which no attempt failed otherwise, since that clears the count |
| P95 | held | 2 |  |
| P96 | held | 111 |  |
| P97 | held | 436 |  |
| P98 | held | 1 |  |
| P99 | not exercised |  | Its round was cut off |
| P100 | held | 2,620 |  |
| P101 | held | 104 |  |
| P102 | held | 263 |  |
| P103 | not exercised |  |  |
| P104 | held | 118 |  |
| P105 | not exercised |  | No timed runs |
| P106 | held | 380 |  |
| P107 | held | 7 |  |
| P108 | held | 43 |  |
| P109 | held | 1 |  |
| P110 | held | 1 |  |
| P111 | held | 41 |  |
| P112 | held | 21 |  |
| P113 | held | 1 | Only the skipping |
| P114 | held | 1 |  |
| P115 | held | 20 |  |
| P116 | held | 1 |  |
| P117 | **broken** |  | 2 × `bounds/staged_pages_pass_staging_disk` |
| P118 | **broken** (script) | 61 | `cap/staging_passes_a_lowered_cap_in_silent_racks` |
| P119 | held | 24 |  |
| P120 | held | 5 |  |
| P121 | held | 3 |  |
| P122 | held | 2 | The second rack is not staged, and the roll says why, as the manual now allows |
| P123 | held | 12 |  |
| P124 | held | 2 |  |
| P125 | held | 23 |  |
| P126 | not exercised |  |  |
| P127 | held | 19 |  |
| P128 | held | 2 | Not that 20 are kept |
| P129 | held | 146 |  |
| P130 | held | 11 |  |
| P131 | not exercised |  | Nova needs six cores |
| P132 | not exercised |  | Nova needs six cores |
| P133 | not exercised |  | Nova needs six cores |
| P134 | not exercised |  | Nova needs six cores |
| P135 | not exercised |  | Nova needs six cores |
| P136 | not exercised |  | Nova needs six cores |
| P137 | not exercised |  | Nova needs six cores |
| P138 | not exercised |  | Nova needs six cores |
| P139 | not exercised |  | Nova needs six cores |
| P140 | not exercised |  | Nova needs six cores |
| P141 | not exercised |  | Nova needs six cores |
| P142 | not exercised |  | Nova needs six cores |
| P143 | not exercised |  | Nova needs six cores |
| P144 | held |  | Only that the same requests work, and a stopped roll goes on |
| P145 | held |  | Only `67402373`; see the leads |
| P146 | held | 7 |  |
| P147 | held | 120 |  |
| P148 | held | 8,127 |  |
| P149 | held | 1 | Only a restored store |
| P150 | held | 1 | Only that domains ran on |
| P151 | held |  | Only a member whose disk was wiped |
| P152 | held | 2 |  |
| P153 | held | 1 | Not from before an upgrade |
| P154 | held |  | Emulated guests |
| P155 | held |  | Emulated guests. Not `NOSPACE` |
| P156 | not exercised |  |  |
| P157 | held |  | Only `67402373` |
| P158 | held |  | Only different protocols |
| P159 | held |  | Only `67402373`, and no emulated guests |
| P160 | not exercised |  |  |
| P161 | not exercised |  |  |
| P162 | held |  | Emulated guests |
| P163 | held |  | Emulated guests |
| P164 | held |  | Emulated guests. Not scrubbing |
| P165 | not exercised |  | Its rounds were cut off |
| P166 | held | 1 |  |
| P167 | held | 1 |  |
| P168 | held | 2 | Only `Origin` and the content type |
| P169 | held | 2 | Only rotation |
| P170 | held | 2 |  |
| P171 | not exercised |  |  |
| P172 | not exercised |  | Its run was cut off |
| P173 | held | 40 |  |
| P174 | not exercised |  |  |
| P175 | not exercised |  |  |
| P176 | not exercised |  |  |
| P177 | held | 1 | Only a path that is not allowed |
| P178 | held | 1 | Only variables |
| P179 | held | 490 |  |
| P180 | held | 14,621 |  |
| P181 | held | 14,622 |  |
| P182 | held | 118 |  |
| P183 | held | 13,441 |  |
| P184 | **broken** (script) | 1,283 | `answers/repeat_of_a_rolls_first_request_starts_it_again`, `answers/repeat_of_a_dropped_staged_drain_drains_again` |
| P185 | **broken** (script) | 24 | `answers/repeat_of_a_dropped_staged_drain_drains_again` |
| P186 | held | 233 |  |
| P187 | held | 1,773 |  |
| P188 | held | 1,732 |  |
| P189 | held | 2 | Not `vm create` |
| P190 | held | 5 |  |
| P191 | held |  | Emulated guests |
| P192 | held | 4,117 |  |
| P193 | held | 3 | Only the filters |
| P194 | held | 2 |  |
| P195 | not exercised |  |  |
| P196 | not exercised |  |  |
| P197 | held | 64 |  |
| P198 | held | 2 |  |
| P199 | held | 2 |  |
| P200 | held | 1 | Only unmovable domains |
| P201 | held | 1 |  |
| P202 | held | 1 |  |
| P203 | held | 1 | Only after a trial that passed |
| P204 | not exercised |  |  |
| P205 | not exercised |  |  |
| P206 | held | 455 | Only stops and kills |
| P207 | not exercised |  |  |
| P208 | held | 3 |  |
| P209 | held | 2 | Not the subnet |
| P210 | held | 1 | Only one move at the least memory |
| P211 | not exercised |  |  |
| P212 | not exercised |  |  |
