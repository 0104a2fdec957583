# The record after the fixes, against each promise

An independent review ran `8446fa29` under load and faults, recorded what clients sent and got back, and judged that against the promises.
The numbers P1 to P212 are those of [the last record](record-of-protocol-8.md), and not those of `tests/checker/PROMISE-LIST.md`.

**130 held, 8 were broken in the records, 5 more were broken by a new script, and 69 were not exercised.**
In 10 records of domains, with 33,679 requests, 1,099 commands of owners, 369 commits and 285 faults,
no guest resumed with other memory or ran twice, no "safe" was false, and no count of resends that was called exact was wrong.

"Held" means only that no rule objected to these records. The older open scripts of `tests/defects` were not run, and they break some promises that held here.

## New bugs

The first four were found by reading, and then shown by a script. No random record had one.

- [A staged source that the drain leaves out forgets its pages](bugs/staged-source-forgets-its-pages.md). One lost disk then hides nine tenths of the resends.
- [A count is called exact after a source and its receiver die](bugs/count-is-called-exact-after-one-receiver-was-out.md).
- [A count is called exact after a staging is widened](bugs/staging-misses-the-failure-of-a-source-in-an-entered-rack.md).
- [A lower cap does not reach a rack](bugs/lowered-cap-does-not-reach-a-rack.md) that is cut off from the coordinator.
- [Three helps list no exit statuses](bugs/help-lists-no-exit-statuses.md). That had been seen before, but had no entry.

## The six guarantees

| guarantee | verdict |
|---|---|
| 1. Byte for byte | Held. But a domain still ends shut off if its destination's daemon and QEMU die in Finish (P2) |
| 2. One outcome, one place | Held, also through four restores of the store. One pause lasted 0.41 s under a limit of 0.3 s, with no fault (P80) |
| 3. Always runnable | Held, with `vm settle --disk` where `vm list` asked for it |
| 4. Committed is saved | Held. Three administrators and rolls held cordons at once, and 15,581 checks against one register for each agreed |
| 5. At most once | No page crossed twice without a failure. **The count is broken**, by three scripts |
| 6. Under the cap | No second of the records was over its cap. **Broken** by a script, for a cap that is lowered in a partition |

## The records

| libvirt | run | requests | commits | faults |
|---|---|---|---|---|
| 11.3 | seed 101, one administrator; calm, power, all | 2,349 | 30 | 24 |
| 9.0 | seed 102, four operators; daemons, power, restarts, moved definitions, all | 4,786 | 60 | 75 |
| 11.3 | seed 104, caps of 2 to 4 Mbps; daemons, disks, control, restarts | 3,627 | 33 | 37 |
| 11.3 | seed 105, QEMU not root; commands at handovers, libvirt, power | 3,496 | 53 | 28 |
| 9.0 | seed 106, larger guests, full hosts; daemons, slow hosts, disks, control | 3,876 | 47 | 57 |
| 9.0 | seed 107; power, commands and restarts | 1,762 | 17 | 21 |
| 9.0 | fixed stories | 6,129 | 38 | 17 |
| 11.3 | the stories of lost hosts, known bugs, odd hosts, giving up and staging | 4,091 | 16 | 18 |
| 11.3 | the story of staging | 432 | 6 | 4 |
| 11.3 | seed 103; four restores of the store, each followed by `store accept` and `vm settle` | 3,131 | 69 | 4 |

The lab is that of `tests/defects/lib/recorded_lab.py`. Its rounds and rules are not in the repository.
The faults: 76 power-loss, 57 kill, 18 pause, 14 kill-libvirtd, 14 partition, 12 one-way, 11 disk-full, 11 slow-link, 10 system-disk-full, 8 stop-libvirtd, 8 corrupt, 6 wipe, 6 kill-qemu, 6 severed, 5 stale-disk, 4 term, 4 restore, 3 term-libvirtd, 3 hung-disk, 2 stop-qemu, 2 slow-disk, 2 reconfigured, 2 bad-move-file, 1 damage.
A restored store rightly forgets moves and reports, so that run counts only for the rules about guests, "safe" and the cap.

One more record, of emulated guests, is in no figure here: `tests/checker/promises record hosts 91`, with three rounds, 3,878 requests, 29 commits and 13 faults. Its rules had no objection.

**The cap** was also kept full in two labs of eight hosts, for seven minutes each. Meanwhile came loops of `doctor`, dry runs, lists, labels, `confirm-off` and reports; domains with 36 kB of metadata;
and kills, stops and partitions of racks, leaders and control hosts. The fullest second had 0.66 of a cap of 2 Mbps, and 0.95 of one of 24 Mbps.

## Objections that were set aside, and wrong guesses

- The first stories started a returned domain without `vm settle --disk`, which is now needed. Six objections followed from that. The corrected story held.
- One domain was listed as running while the recorder itself held its QEMU for 20 s. A suspended one was listed as running in the 2 s after its arrival, which the manual allows (P63).
- A move file appeared on a host that had been called safe (P70). It was of a definition that a second drain was taking away.
- A move beside a staging at 2 Mbps took 9.6 s, against the story's bound of 5 s (P114). Two other runs kept the bound. The cause was not found.
- A mirror that is down before a drain begins does not count as having been out. No wrong count came of that, since a rack needs two live hosts.
- `Passes::result_of()` can end a pass without its counts. With a frozen receiver the counts were whole, in two runs of two.

## Verdicts

An occasion is one check that held, so a state that is read often counts often.

| promise | verdict | occasions | objections and limits |
|---|---|---|---|
| P1 | held | 331 |  |
| P2 | **broken** | 391 | 2 × a domain whose destination's daemon and QEMU die in Finish ends shut off, although it never ran there (known) |
| P3 | held | 331 |  |
| P4 | held | 275 |  |
| P5 | held | 316 |  |
| P6 | held | 1,735 |  |
| P7 | held | 1,746 |  |
| P8 | held | 272 |  |
| P9 | held | 1,569 |  |
| P10 | held | 739 |  |
| P11 | held | 229 |  |
| P12 | not exercised |  |  |
| P13 | not exercised |  |  |
| P14 | held | 2,302 |  |
| P15 | held | 381 |  |
| P16 | not exercised |  |  |
| P17 | held | 266 |  |
| P18 | held | 72 | Only answers without a majority |
| P19 | held | 55 |  |
| P20 | held | 218 |  |
| P21 | held | 9 |  |
| P22 | **broken** | 213 | 3 × too few resends after several failures, and called doubtful (known limit); `resends/count_is_called_exact_after_two_daemons_die`, `resends/count_is_called_exact_after_a_staging_is_widened`, `resends/staged_source_that_a_drain_leaves_out_forgets_its_pages` |
| P23 | held | 14 |  |
| P24 | held | 46 |  |
| P25 | **broken** (script) | 593 | `cap/lowered_cap_does_not_reach_a_rack` |
| P26 | held | 354 |  |
| P27 | held | 246 |  |
| P28 | **broken** (script) | 113 | through P22 and P25 |
| P29 | not exercised |  |  |
| P30 | held | 504 |  |
| P31 | held | 1,152 |  |
| P32 | **broken** | 55 | 2 × a suspend in the pause is lost (known issue) |
| P33 | held | 834 |  |
| P34 | held | 229 |  |
| P35 | held | 1 | Only with the daemons coming back too |
| P36 | held | 100 | Not in a boot without the hook |
| P37 | held | 598 |  |
| P38 | **broken** | 742 | 2 × a domain whose destination's daemon and QEMU die in Finish ends shut off, although it never ran there (known) |
| P39 | held | 8 |  |
| P40 | held | 287 |  |
| P41 | held | 2 | Only the TPM and the variables |
| P42 | held | 2 |  |
| P43 | held | 1 |  |
| P44 | held | 5 |  |
| P45 | held | 1 |  |
| P46 | **broken** | 1,134 | 2 × a suspend in the pause is lost (known issue); 2 × a destroy of the spare copy is lost (known issue) |
| P47 | held | 1,006 |  |
| P48 | held | 2 | Only the event `destroyed` |
| P49 | held | 2 |  |
| P50 | held | 73 |  |
| P51 | held | 61 |  |
| P52 | held | 2 | Only snapshots |
| P53 | held | 1 | Only namesakes |
| P54 | not exercised |  |  |
| P55 | not exercised |  |  |
| P56 | held | 305 |  |
| P57 | not exercised |  |  |
| P58 | held | 281 | Not the timeout |
| P59 | held | 935 |  |
| P60 | held | 247 |  |
| P61 | held | 2 |  |
| P62 | held | 8,745 |  |
| P63 | held | 15,669 |  |
| P64 | held | 4 | Only that silent hosts are named |
| P65 | held | 295 |  |
| P66 | held | 860 |  |
| P67 | held | 109 |  |
| P68 | not exercised |  |  |
| P69 | not exercised |  |  |
| P70 | held | 1,967 |  |
| P71 | held | 266 |  |
| P72 | held | 2 |  |
| P73 | held | 280 |  |
| P74 | held | 91 |  |
| P75 | held | 290 |  |
| P76 | held | 1 |  |
| P77 | held | 1 |  |
| P78 | held | 65 |  |
| P79 | held | 141 |  |
| P80 | **broken** | 287 | 1 × a pause passed its limit, with two labs on three cores (known limit) |
| P81 | not exercised |  |  |
| P82 | held | 22,630 |  |
| P83 | held | 318 | Not the effect of `set-cpu` |
| P84 | held | 52 |  |
| P85 | **broken** (script) | 591 | `cap/lowered_cap_does_not_reach_a_rack` |
| P86 | held | 1 |  |
| P87 | not exercised |  |  |
| P88 | not exercised |  |  |
| P89 | held | 5 | Only `memory` |
| P90 | held | 82 |  |
| P91 | held | 126 |  |
| P92 | not exercised |  |  |
| P93 | held | 244 |  |
| P94 | held | 3 | Only drains in which no attempt failed otherwise, since that clears the count |
| P95 | held | 2 |  |
| P96 | held | 70 |  |
| P97 | held | 427 |  |
| P98 | held | 2 |  |
| P99 | not exercised |  |  |
| P100 | held | 2,360 |  |
| P101 | **broken** (script) | 108 | `resends/count_is_called_exact_after_two_daemons_die`, `resends/count_is_called_exact_after_a_staging_is_widened`, `resends/staged_source_that_a_drain_leaves_out_forgets_its_pages` |
| P102 | held | 243 |  |
| P103 | not exercised |  |  |
| P104 | held | 73 |  |
| P105 | not exercised |  |  |
| P106 | held | 291 |  |
| P107 | held | 7 |  |
| P108 | **broken** (script) | 59 | `resends/staged_source_that_a_drain_leaves_out_forgets_its_pages`: lost staged pages are not counted |
| P109 | held | 3 |  |
| P110 | held | 3 |  |
| P111 | held | 38 |  |
| P112 | held | 24 |  |
| P113 | not exercised |  |  |
| P114 | held | 2 |  |
| P115 | held | 21 |  |
| P116 | held | 3 |  |
| P117 | not exercised |  |  |
| P118 | held | 47 |  |
| P119 | held | 27 |  |
| P120 | held | 6 |  |
| P121 | held | 1 |  |
| P122 | **broken** |  | 1 × the second rack is not staged. The manual now allows that if the roll says why, which was not checked |
| P123 | held | 15 | Not `--at-once` above 1 |
| P124 | held | 2 |  |
| P125 | held | 27 |  |
| P126 | held | 2 |  |
| P127 | held | 19 |  |
| P128 | held | 1 | Only the cancellation |
| P129 | held | 123 |  |
| P130 | held | 5 |  |
| P131 | not exercised |  |  |
| P132 | not exercised |  |  |
| P133 | not exercised |  |  |
| P134 | not exercised |  |  |
| P135 | not exercised |  |  |
| P136 | not exercised |  |  |
| P137 | not exercised |  |  |
| P138 | not exercised |  |  |
| P139 | not exercised |  |  |
| P140 | not exercised |  |  |
| P141 | not exercised |  |  |
| P142 | not exercised |  |  |
| P143 | not exercised |  |  |
| P144 | not exercised |  |  |
| P145 | not exercised |  |  |
| P146 | held | 13 |  |
| P147 | held | 99 |  |
| P148 | held | 9,015 |  |
| P149 | not exercised |  |  |
| P150 | held | 4 | Only that domains ran on, and were settled |
| P151 | not exercised |  |  |
| P152 | not exercised |  |  |
| P153 | not exercised |  |  |
| P154 | not exercised |  |  |
| P155 | not exercised |  |  |
| P156 | not exercised |  |  |
| P157 | not exercised |  |  |
| P158 | not exercised |  |  |
| P159 | not exercised |  |  |
| P160 | not exercised |  |  |
| P161 | not exercised |  |  |
| P162 | not exercised |  |  |
| P163 | not exercised |  |  |
| P164 | not exercised |  |  |
| P165 | not exercised |  |  |
| P166 | held | 1 |  |
| P167 | held | 1 |  |
| P168 | held | 2 | Only `Origin` and the content type |
| P169 | not exercised |  |  |
| P170 | not exercised |  |  |
| P171 | not exercised |  |  |
| P172 | not exercised |  |  |
| P173 | held | 35 |  |
| P174 | not exercised |  |  |
| P175 | not exercised |  |  |
| P176 | not exercised |  |  |
| P177 | not exercised |  |  |
| P178 | not exercised |  |  |
| P179 | **broken** | 544 | 3 × `answers/help_lists_no_exit_statuses` |
| P180 | held | 15,273 |  |
| P181 | held | 15,274 |  |
| P182 | held | 184 |  |
| P183 | held | 14,341 |  |
| P184 | held | 1,405 |  |
| P185 | held | 29 |  |
| P186 | held | 153 |  |
| P187 | held | 1,482 |  |
| P188 | held | 1,715 |  |
| P189 | held | 2 | Not `vm create` |
| P190 | held | 5 |  |
| P191 | not exercised |  |  |
| P192 | held | 3,581 |  |
| P193 | held | 3 | Only the filters |
| P194 | held | 1 |  |
| P195 | not exercised |  |  |
| P196 | not exercised |  |  |
| P197 | held | 50 |  |
| P198 | held | 2 |  |
| P199 | held | 2 |  |
| P200 | held | 1 | Only unmovable domains |
| P201 | not exercised |  |  |
| P202 | held | 1 |  |
| P203 | held | 1 | Only after a trial that passed |
| P204 | not exercised |  |  |
| P205 | not exercised |  |  |
| P206 | held | 458 | Only stops and kills |
| P207 | not exercised |  |  |
| P208 | held | 3 |  |
| P209 | not exercised |  |  |
| P210 | not exercised |  |  |
| P211 | not exercised |  |  |
| P212 | not exercised |  |  |
