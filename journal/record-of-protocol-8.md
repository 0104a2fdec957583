# The record of protocol 8, against each promise

An independent review ran fbd9283d under load and faults, recorded what clients sent and got back, and judged that against the 212 promises of the brief and the documents.
The numbers P1 to P212 are those of the reviews of 0.2.0, and not those of `tests/checker/PROMISE-LIST.md`.

**151 held, 14 were broken in the records, 11 more were broken by a script, and 36 were not exercised.**
In 11 records, with 70,942 requests, 710 commits and 346 faults, no guest resumed with other memory or ran twice, no "safe" was false, and no second was over its cap.

"Held" means only that no rule objected to these records. Most open scripts of `tests/defects` were not run, and they break many promises that held here.
Two labs shared three cores, so there were few commits, and the cap was seldom the limit.

## New bugs

- [An open `vm move` takes its guest again](bugs/open-move-takes-its-guest-again.md). It was found by reading, after the next one.
- [The repeat of a request that joined a move starts a new drain](bugs/repeat-of-a-joined-move-moves-its-guest-again.md).

## The records

| guests | run | requests | commits | faults |
|---|---|---|---|---|
| domains, libvirt 11.3 | seed 801, four operators; rounds daemons, power, restarts, control, all | 4,739 | 55 | 77 |
| domains, libvirt 9.0 | seed 802, QEMU not root, varied machines and devices; rounds upkeep (rotated certificates, reloads, resets), mixed, restarts, libvirt, all | 4,216 | 51 | 60 |
| domains, libvirt 9.0 | seed 803, caps of 2 to 4 Mbps, full hosts | 3,239 | 35 | 36 |
| domains, libvirt 9.0 | 11 new stories | 6,128 | 52 | 29 |
| domains, libvirt 11.3 | 4 of those again | 1,599 | 31 | 5 |
| domains, libvirt 11.3 | the earlier stories, with the faults behind known bugs | 5,390 | 39 | 22 |
| emulated guests | `control`, seed 81 | 10,320 | 70 | 32 |
| emulated guests | `disks`, seed 81 | 6,689 | 40 | 12 |
| emulated guests | `hosts`, seed 81 | 9,441 | 53 | 24 |
| emulated guests | `intruders`, seed 81 | 15,028 | 240 | 34 |
| emulated guests | `operators`, seed 81, three rounds | 4,153 | 44 | 15 |

The emulated guests were recorded and judged by `tests/checker/promises`. The domains' lab is that of `tests/defects/lib/recorded_lab.py`; its rounds and rules are not in the repository.
Their faults: 81 kill, 35 power-loss, 17 kill-libvirtd, 11 pause, 10 one-way, 9 disk-full, 8 term-libvirtd, 7 severed, 7 stop-libvirtd, 5 partition, 5 term, 5 wipe, 5 slow-link, 4 slow-disk, 3 stop-qemu, 3 kill-qemu, 3 system-disk-full, 3 stale-disk, 2 reload-libvirtd, 2 hung-disk, 2 corrupt, 1 damage, 1 bad-move-file.

## Objections that were set aside, and leads

- Three objections came from wrong stories, which were corrected and then held. One gave a host a subnet in which it had four addresses (P209, P28). One expected a shutdown although other domains had to stay (P92).
- An emulated guest was down for 62 s after its event `restored`, against the checker's bound of 60 s (P12). Hosts of the rack that it was restored from were off or cut off for most of the first 29 s, which that rule does not consider.
- A `vm move` can join an open move that has finished with its guest, which has since gone to a third host. It then moves nothing, and exits with 3. Seen once, by a script.
- At that commit `main()` of `tests/defects/lib/recorded_case.py` fails to import `process_ids`. So the five open scripts that call it cannot set their case up.

## Verdicts

"Runs" are the records that had an occasion for the promise, and "faults" all faults of those. An occasion is one check that held, so a state that is read often counts often.
"Script" means that the named script of `tests/defects` was run, and showed its bug.

| promise | verdict | runs | faults | occasions | objections and limits |
|---|---|---|---|---|---|
| P1 | held | 11 | 346 | 688 | Device state only by the guest's going on |
| P2 | **broken** | 6 | 229 | 321 | 1 × a domain that never ran at its destination ends shut off (known) |
| P3 | held | 6 | 229 | 241 |  |
| P4 | held | 6 | 229 | 244 |  |
| P5 | held | 6 | 229 | 322 |  |
| P6 | held | 11 | 346 | 1,979 |  |
| P7 | **broken** (script) | 11 | 346 | 1,621 | `sight/forgotten_host_starts_a_second_copy` |
| P8 | held | 6 | 229 | 250 |  |
| P9 | held | 6 | 229 | 1,145 |  |
| P10 | held | 9 | 280 | 646 |  |
| P11 | held | 6 | 229 | 145 |  |
| P12 | held | 3 | 51 | 119 | One slow restore was set aside; see above |
| P13 | held | 2 | 27 | 3 |  |
| P14 | held | 8 | 265 | 2,130 |  |
| P15 | held | 6 | 229 | 271 |  |
| P16 | held | 2 | 36 | 65 |  |
| P17 | held | 6 | 229 | 123 |  |
| P18 | held | 2 | 106 | 5 | Only answers without a majority |
| P19 | held | 5 | 152 | 49 |  |
| P20 | held | 6 | 229 | 193 |  |
| P21 | held | 3 | 70 | 6 |  |
| P22 | **broken** (script) | 6 | 229 | 190 | `resends/resends_after_an_uncommitted_move_are_called_zero` |
| P23 | held | 3 | 173 | 6 |  |
| P24 | held | 4 | 195 | 18 |  |
| P25 | held | 10 | 341 | 3,691 |  |
| P26 | held | 5 | 224 | 161 |  |
| P27 | held | 6 | 229 | 230 |  |
| P28 | held | 11 | 346 | 209 |  |
| P29 | not exercised | 0 | 0 | 0 | Needs hardware |
| P30 | held | 6 | 229 | 428 |  |
| P31 | **broken** | 6 | 229 | 776 | 1 × `vm settle` dropped an edit that the source took in mid-move, just before it lost power (a known limit; an event named the kept copy) |
| P32 | **broken** | 6 | 229 | 49 | 1 × a suspend undone by a failure (known); 1 × `meanwhile/suspend_in_the_pause_is_lost` |
| P33 | **broken** (script) | 6 | 229 | 594 | `belongings/drain_removes_the_only_definition` |
| P34 | held | 6 | 229 | 145 |  |
| P35 | held | 1 | 77 | 1 | Only with the daemons coming back too |
| P36 | held | 3 | 173 | 26 | Not in a boot without the hook |
| P37 | held | 6 | 229 | 386 |  |
| P38 | **broken** | 6 | 229 | 615 | 1 × a domain that never ran at its destination ends shut off (known) |
| P39 | held | 2 | 82 | 3 |  |
| P40 | held | 6 | 229 | 243 |  |
| P41 | held | 1 | 22 | 1 | Only the TPM and the variables |
| P42 | held | 1 | 22 | 1 |  |
| P43 | held | 1 | 22 | 1 |  |
| P44 | held | 2 | 82 | 6 |  |
| P45 | held | 1 | 22 | 1 |  |
| P46 | **broken** | 6 | 229 | 799 | 1 × `vm settle` dropped an edit that the source took in mid-move, just before it lost power (a known limit; an event named the kept copy); 1 × a suspend undone by a failure (known); 1 × `meanwhile/suspend_in_the_pause_is_lost`; 1 × `meanwhile/destroy_of_the_spare_copy_is_lost` |
| P47 | **broken** | 6 | 229 | 686 | 1 × `vm settle` dropped an edit that the source took in mid-move, just before it lost power (a known limit; an event named the kept copy) |
| P48 | held | 1 | 22 | 1 | Only the event `destroyed` |
| P49 | held | 1 | 22 | 2 |  |
| P50 | held | 4 | 195 | 69 |  |
| P51 | held | 3 | 135 | 39 |  |
| P52 | held | 1 | 22 | 2 | Only snapshots |
| P53 | held | 2 | 51 | 2 | Only namesakes |
| P54 | held | 2 | 34 | 6 | Only displays, old machine types and some other devices |
| P55 | held | 1 | 29 | 1 |  |
| P56 | held | 6 | 229 | 272 |  |
| P57 | held | 2 | 34 | 4 | Only a backup job |
| P58 | held | 6 | 229 | 250 | Not the timeout |
| P59 | held | 6 | 229 | 806 |  |
| P60 | held | 6 | 229 | 204 |  |
| P61 | held | 1 | 22 | 1 |  |
| P62 | held | 6 | 229 | 6,875 |  |
| P63 | **broken** | 6 | 229 | 12,608 | 1 × a suspended domain was listed as running just after its destroy, for under a second (a lead; no script) |
| P64 | held | 2 | 89 | 11 | Only that silent hosts are named |
| P65 | **broken** (script) | 11 | 346 | 416 | `safe/qemu_that_libvirt_has_lost_is_called_safe` |
| P66 | held | 6 | 229 | 377 |  |
| P67 | held | 5 | 224 | 36 |  |
| P68 | **broken** (script) | 0 | 0 | 0 | `safe/host_with_an_open_drains_staged_pages_is_called_safe` |
| P69 | held | 1 | 32 | 1 |  |
| P70 | **broken** (script) | 6 | 229 | 330 | `safe/roll_fills_a_rack_that_another_drain_called_safe` |
| P71 | held | 6 | 229 | 123 |  |
| P72 | held | 1 | 22 | 1 |  |
| P73 | held | 6 | 229 | 132 |  |
| P74 | **broken** | 5 | 224 | 39 | 1 × a committed domain goes down unnamed (known) |
| P75 | held | 6 | 229 | 285 |  |
| P76 | held | 1 | 22 | 1 |  |
| P77 | held | 1 | 22 | 1 |  |
| P78 | held | 6 | 229 | 34 |  |
| P79 | held | 6 | 229 | 176 |  |
| P80 | held | 6 | 229 | 283 | Pauses with no fault, with 0.1 s of slack |
| P81 | held | 1 | 34 | 1 |  |
| P82 | held | 6 | 229 | 5,743 |  |
| P83 | held | 5 | 224 | 147 | Not the effect of `set-cpu` |
| P84 | held | 6 | 229 | 56 |  |
| P85 | held | 5 | 224 | 265 |  |
| P86 | held | 1 | 22 | 1 |  |
| P87 | not exercised | 0 | 0 | 0 | The lab's control hosts are behind no uplink |
| P88 | not exercised | 0 | 0 | 0 |  |
| P89 | held | 2 | 58 | 4 | Only `memory` |
| P90 | held | 3 | 173 | 47 |  |
| P91 | held | 3 | 173 | 89 |  |
| P92 | **broken** (script) | 1 | 5 | 2 | `shutdown/shut_down_although_another_domain_stays` |
| P93 | **broken** | 6 | 229 | 231 | 1 × `answers/suspended_domain_that_has_run_is_refused` |
| P94 | not exercised | 0 | 0 | 0 | Only drains in which no attempt failed otherwise, since that clears the count |
| P95 | held | 1 | 22 | 2 |  |
| P96 | held | 6 | 229 | 77 |  |
| P97 | held | 6 | 229 | 358 |  |
| P98 | held | 1 | 22 | 1 |  |
| P99 | held | 1 | 12 | 4 | Only a hung destination |
| P100 | held | 6 | 229 | 2,147 |  |
| P101 | held | 6 | 229 | 95 |  |
| P102 | held | 6 | 229 | 209 |  |
| P103 | held | 1 | 77 | 1 | Only that no guest is throttled outside a move |
| P104 | held | 5 | 193 | 113 |  |
| P105 | not exercised | 0 | 0 | 0 | No timed runs |
| P106 | held | 6 | 229 | 284 |  |
| P107 | held | 2 | 58 | 2 |  |
| P108 | held | 4 | 188 | 24 |  |
| P109 | held | 1 | 22 | 1 |  |
| P110 | held | 1 | 22 | 1 |  |
| P111 | held | 6 | 229 | 40 |  |
| P112 | held | 4 | 188 | 11 |  |
| P113 | held | 1 | 29 | 1 | Only the skipping |
| P114 | held | 1 | 22 | 1 |  |
| P115 | held | 4 | 188 | 10 |  |
| P116 | held | 1 | 22 | 1 |  |
| P117 | **broken** | 1 | 29 | 1 | 1 × a `staging_disk` of 1 MiB took 3.5 MB of disk, probably since [a log allocates ahead](check-of-staging.md) |
| P118 | held | 5 | 224 | 30 |  |
| P119 | held | 3 | 159 | 16 |  |
| P120 | held | 3 | 159 | 4 |  |
| P121 | held | 1 | 22 | 1 |  |
| P122 | **broken** | 1 | 22 | 0 | 1 × `routes/roll_does_not_stage_its_second_rack` |
| P123 | held | 3 | 159 | 10 | Not `--at-once` above 1 |
| P124 | held | 1 | 22 | 2 |  |
| P125 | held | 2 | 137 | 15 |  |
| P126 | not exercised | 0 | 0 | 0 |  |
| P127 | held | 4 | 195 | 26 |  |
| P128 | held | 1 | 22 | 1 | Only the cancellation |
| P129 | **broken** (script) | 5 | 193 | 150 | `routes/open_move_takes_its_guest_again`; **New.** The move is undone seconds after it exits with 0 |
| P130 | **broken** (script) | 1 | 36 | 3 | `routes/return_takes_a_guest_to_the_wrong_rack` |
| P131 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P132 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P133 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P134 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P135 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P136 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P137 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P138 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P139 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P140 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P141 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P142 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P143 | not exercised | 0 | 0 | 0 | Nova needs six cores |
| P144 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P145 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P146 | held | 8 | 307 | 22 |  |
| P147 | held | 3 | 121 | 147 |  |
| P148 | held | 11 | 346 | 12,859 |  |
| P149 | held | 1 | 34 | 2 |  |
| P150 | **broken** (script) | 0 | 0 | 0 | `store/vm_settle_is_refused_after_a_restore` |
| P151 | held | 1 | 32 | 1 | Not `--abandon` |
| P152 | not exercised | 0 | 0 | 0 |  |
| P153 | held | 1 | 29 | 2 | Not from before an upgrade |
| P154 | held | 1 | 34 | 1 |  |
| P155 | held | 1 | 34 | 1 | Not `NOSPACE` |
| P156 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P157 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P158 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P159 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P160 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P161 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P162 | held | 5 | 117 | 242 |  |
| P163 | held | 5 | 117 | 44 |  |
| P164 | held | 3 | 68 | 8 | Not scrubbing |
| P165 | held | 1 | 12 | 1 |  |
| P166 | held | 2 | 56 | 520 |  |
| P167 | held | 1 | 22 | 1 |  |
| P168 | held | 1 | 22 | 2 | Only `Origin` and the content type |
| P169 | held | 2 | 94 | 4 |  |
| P170 | held | 1 | 34 | 1 | Not `--superseded` |
| P171 | held | 1 | 29 | 3 | Only the replacement |
| P172 | held | 1 | 34 | 1 |  |
| P173 | held | 7 | 263 | 40 |  |
| P174 | not exercised | 0 | 0 | 0 |  |
| P175 | not exercised | 0 | 0 | 0 |  |
| P176 | not exercised | 0 | 0 | 0 |  |
| P177 | **broken** (script) | 1 | 29 | 1 | `belongings/arriving_domain_takes_a_neighbours_disk_and_socket` |
| P178 | held | 1 | 29 | 1 |  |
| P179 | **broken** | 6 | 229 | 354 | 3 × a help without exit statuses (known) |
| P180 | held | 6 | 229 | 12,470 |  |
| P181 | held | 6 | 229 | 12,471 |  |
| P182 | held | 6 | 229 | 91 |  |
| P183 | held | 6 | 229 | 12,010 |  |
| P184 | **broken** | 6 | 229 | 1,216 | 3 × `answers/repeated_request_is_refused_although_it_worked`; 2 × **new:** `answers/repeat_of_a_joined_move_moves_its_guest_again` |
| P185 | **broken** | 4 | 195 | 10 | 3 × `answers/repeated_request_is_refused_although_it_worked`; 2 × **new:** `answers/repeat_of_a_joined_move_moves_its_guest_again` |
| P186 | held | 6 | 229 | 79 |  |
| P187 | held | 6 | 229 | 1,203 |  |
| P188 | held | 6 | 229 | 1,499 |  |
| P189 | held | 1 | 22 | 2 | Not `vm create` |
| P190 | held | 1 | 22 | 5 |  |
| P191 | held | 5 | 117 | 275 |  |
| P192 | held | 6 | 229 | 2,459 |  |
| P193 | held | 1 | 22 | 3 | Only the filters |
| P194 | held | 1 | 22 | 1 |  |
| P195 | held | 1 | 29 | 3 | Four alerts, and none in a sound cluster |
| P196 | held | 1 | 15 | 1 |  |
| P197 | held | 5 | 152 | 47 |  |
| P198 | held | 1 | 22 | 2 |  |
| P199 | held | 1 | 22 | 2 |  |
| P200 | held | 1 | 22 | 1 | Only unmovable domains |
| P201 | held | 1 | 29 | 1 |  |
| P202 | held | 1 | 22 | 1 |  |
| P203 | held | 1 | 22 | 1 | Only after a trial that passed |
| P204 | not exercised | 0 | 0 | 0 |  |
| P205 | not exercised | 0 | 0 | 0 |  |
| P206 | held | 6 | 229 | 375 | Only stops and kills |
| P207 | held | 2 | 34 | 2 | Only `leave` |
| P208 | held | 1 | 22 | 3 |  |
| P209 | held | 2 | 34 | 5 | Not the subnet |
| P210 | not exercised | 0 | 0 | 0 |  |
| P211 | not exercised | 0 | 0 | 0 |  |
| P212 | not exercised | 0 | 0 | 0 |  |
