# The record of protocol 8, against each promise

An independent review ran fbd9283d under load and faults, recorded what clients sent and got back, and judged that against the 212 promises of the brief and the documents.
The numbers P1 to P212 are those of the reviews of 0.2.0, and not those of `tests/checker/PROMISE-LIST.md`.

**150 held, 14 were broken in the records, 1 more were broken by a script, and 47 were not exercised.**
In 8 records, with 47,062 requests, 391 commits and 260 faults, no guest resumed with other memory or ran twice, no "safe" was false, and no second was over its cap.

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
| domains, libvirt 9.0 | 11 new stories | 6,128 | 52 | 29 |
| domains, libvirt 11.3 | 4 of those again | 1,599 | 31 | 5 |
| domains, libvirt 11.3 | the earlier stories, with the faults behind known bugs | 3,930 | 39 | 21 |
| emulated guests | `control`, seed 81 | 10,320 | 70 | 32 |
| emulated guests | `disks`, seed 81 | 6,689 | 40 | 12 |
| emulated guests | `hosts`, seed 81 | 9,441 | 53 | 24 |

The emulated guests were recorded and judged by `tests/checker/promises`. The domains' lab is that of `tests/defects/lib/recorded_lab.py`; its rounds and rules are not in the repository.
Their faults: 73 kill, 29 power-loss, 17 kill-libvirtd, 10 pause, 9 one-way, 8 term-libvirtd, 7 stop-libvirtd, 6 disk-full, 5 severed, 5 term, 4 wipe, 3 partition, 3 stop-qemu, 3 kill-qemu, 2 system-disk-full, 2 reload-libvirtd, 2 stale-disk, 2 corrupt, 1 damage, 1 bad-move-file.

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
| P1 | held | 8 | 260 | 386 | Device state only by the guest's going on |
| P2 | **broken** | 5 | 192 | 283 | 1 × a domain that never ran at its destination ends shut off (known) |
| P3 | held | 5 | 192 | 223 |  |
| P4 | held | 5 | 192 | 226 |  |
| P5 | held | 5 | 192 | 302 |  |
| P6 | held | 8 | 260 | 1,507 |  |
| P7 | held | 8 | 260 | 1,171 |  |
| P8 | held | 5 | 192 | 231 |  |
| P9 | held | 5 | 192 | 1,005 |  |
| P10 | held | 7 | 228 | 537 |  |
| P11 | held | 5 | 192 | 110 |  |
| P12 | held | 2 | 36 | 115 |  |
| P13 | held | 1 | 12 | 2 |  |
| P14 | held | 7 | 228 | 1,855 |  |
| P15 | held | 5 | 192 | 222 |  |
| P16 | held | 2 | 36 | 65 |  |
| P17 | held | 5 | 192 | 85 |  |
| P18 | held | 2 | 106 | 5 | Only answers without a majority |
| P19 | held | 4 | 115 | 45 |  |
| P20 | held | 5 | 192 | 177 |  |
| P21 | held | 2 | 34 | 2 |  |
| P22 | held | 5 | 192 | 174 |  |
| P23 | held | 2 | 137 | 2 |  |
| P24 | held | 3 | 158 | 16 |  |
| P25 | held | 7 | 255 | 1,868 |  |
| P26 | held | 4 | 187 | 30 |  |
| P27 | held | 5 | 192 | 178 |  |
| P28 | held | 8 | 260 | 147 |  |
| P29 | not exercised | 0 | 0 | 0 | Needs hardware |
| P30 | held | 5 | 192 | 384 |  |
| P31 | **broken** | 5 | 192 | 578 | 1 × `vm settle` dropped an edit that the source took in mid-move, just before it lost power (a known limit; an event named the kept copy) |
| P32 | **broken** | 5 | 192 | 37 | 1 × `meanwhile/suspend_in_the_pause_is_lost` |
| P33 | held | 5 | 192 | 476 |  |
| P34 | held | 5 | 192 | 110 |  |
| P35 | held | 1 | 77 | 1 | Only with the daemons coming back too |
| P36 | held | 2 | 137 | 22 | Not in a boot without the hook |
| P37 | held | 5 | 192 | 328 |  |
| P38 | **broken** | 5 | 192 | 519 | 1 × a domain that never ran at its destination ends shut off (known) |
| P39 | held | 2 | 81 | 3 |  |
| P40 | held | 5 | 192 | 199 |  |
| P41 | held | 1 | 21 | 1 | Only the TPM and the variables |
| P42 | held | 1 | 21 | 1 |  |
| P43 | held | 1 | 21 | 1 |  |
| P44 | held | 2 | 81 | 6 |  |
| P45 | held | 1 | 21 | 1 |  |
| P46 | **broken** | 5 | 192 | 587 | 1 × `vm settle` dropped an edit that the source took in mid-move, just before it lost power (a known limit; an event named the kept copy); 1 × `meanwhile/suspend_in_the_pause_is_lost`; 1 × `meanwhile/destroy_of_the_spare_copy_is_lost` |
| P47 | **broken** | 5 | 192 | 505 | 1 × `vm settle` dropped an edit that the source took in mid-move, just before it lost power (a known limit; an event named the kept copy) |
| P48 | held | 1 | 21 | 1 | Only the event `destroyed` |
| P49 | held | 1 | 21 | 2 |  |
| P50 | held | 3 | 158 | 61 |  |
| P51 | held | 2 | 98 | 7 |  |
| P52 | held | 1 | 21 | 2 | Only snapshots |
| P53 | held | 2 | 50 | 2 | Only namesakes |
| P54 | held | 2 | 34 | 6 | Only displays, old machine types and some other devices |
| P55 | held | 1 | 29 | 1 |  |
| P56 | held | 5 | 192 | 228 |  |
| P57 | held | 2 | 34 | 4 | Only a backup job |
| P58 | held | 5 | 192 | 232 | Not the timeout |
| P59 | held | 5 | 192 | 682 |  |
| P60 | held | 5 | 192 | 168 |  |
| P61 | held | 1 | 21 | 1 |  |
| P62 | held | 5 | 192 | 6,025 |  |
| P63 | **broken** | 5 | 192 | 10,220 | 1 × a suspended domain was listed as running just after its destroy, for under a second (a lead; no script) |
| P64 | held | 2 | 89 | 11 | Only that silent hosts are named |
| P65 | held | 8 | 260 | 267 |  |
| P66 | held | 5 | 192 | 263 |  |
| P67 | held | 4 | 187 | 33 |  |
| P68 | not exercised | 0 | 0 | 0 |  |
| P69 | held | 1 | 32 | 1 |  |
| P70 | held | 5 | 192 | 282 |  |
| P71 | held | 5 | 192 | 85 |  |
| P72 | held | 1 | 21 | 1 |  |
| P73 | held | 5 | 192 | 94 |  |
| P74 | **broken** | 4 | 187 | 16 | 1 × a committed domain goes down unnamed (known) |
| P75 | held | 5 | 192 | 276 |  |
| P76 | held | 1 | 21 | 1 |  |
| P77 | held | 1 | 21 | 1 |  |
| P78 | held | 5 | 192 | 26 |  |
| P79 | held | 5 | 192 | 156 |  |
| P80 | held | 5 | 192 | 274 | Pauses with no fault, with 0.1 s of slack |
| P81 | not exercised | 0 | 0 | 0 |  |
| P82 | held | 5 | 192 | 4,747 |  |
| P83 | held | 4 | 187 | 46 | Not the effect of `set-cpu` |
| P84 | held | 5 | 192 | 46 |  |
| P85 | held | 4 | 187 | 83 |  |
| P86 | held | 1 | 21 | 1 |  |
| P87 | not exercised | 0 | 0 | 0 | The lab's control hosts are behind no uplink |
| P88 | not exercised | 0 | 0 | 0 |  |
| P89 | held | 1 | 21 | 1 | Only `memory` |
| P90 | held | 2 | 137 | 40 |  |
| P91 | held | 2 | 137 | 74 |  |
| P92 | held | 1 | 5 | 2 |  |
| P93 | **broken** | 5 | 192 | 177 | 1 × `answers/suspended_domain_that_has_run_is_refused` |
| P94 | not exercised | 0 | 0 | 0 | Only drains in which no attempt failed otherwise, since that clears the count |
| P95 | not exercised | 0 | 0 | 0 |  |
| P96 | held | 5 | 192 | 73 |  |
| P97 | held | 5 | 192 | 321 |  |
| P98 | held | 1 | 21 | 1 |  |
| P99 | held | 1 | 12 | 4 | Only a hung destination |
| P100 | held | 5 | 192 | 1,884 |  |
| P101 | held | 5 | 192 | 87 |  |
| P102 | held | 5 | 192 | 189 |  |
| P103 | held | 1 | 77 | 1 | Only that no guest is throttled outside a move |
| P104 | held | 5 | 192 | 113 |  |
| P105 | not exercised | 0 | 0 | 0 | No timed runs |
| P106 | held | 5 | 192 | 275 |  |
| P107 | held | 1 | 21 | 1 |  |
| P108 | held | 4 | 187 | 24 |  |
| P109 | held | 1 | 21 | 1 |  |
| P110 | held | 1 | 21 | 1 |  |
| P111 | held | 5 | 192 | 35 |  |
| P112 | held | 4 | 187 | 11 |  |
| P113 | held | 1 | 29 | 1 | Only the skipping |
| P114 | held | 1 | 21 | 1 |  |
| P115 | held | 4 | 187 | 10 |  |
| P116 | held | 1 | 21 | 1 |  |
| P117 | **broken** | 1 | 29 | 1 | 1 × a `staging_disk` of 1 MiB took 3.5 MB of disk, probably since [a log allocates ahead](check-of-staging.md) |
| P118 | held | 4 | 187 | 28 |  |
| P119 | held | 3 | 158 | 16 |  |
| P120 | held | 3 | 158 | 4 |  |
| P121 | held | 1 | 21 | 1 |  |
| P122 | **broken** | 1 | 21 | 0 | 1 × `routes/roll_does_not_stage_its_second_rack` |
| P123 | held | 3 | 158 | 10 | Not `--at-once` above 1 |
| P124 | held | 1 | 21 | 2 |  |
| P125 | held | 2 | 137 | 15 |  |
| P126 | not exercised | 0 | 0 | 0 |  |
| P127 | held | 3 | 158 | 24 |  |
| P128 | held | 1 | 21 | 1 | Only the cancellation |
| P129 | **broken** (script) | 5 | 192 | 150 | `routes/open_move_takes_its_guest_again`; **New.** The move is undone seconds after it exits with 0 |
| P130 | not exercised | 0 | 0 | 0 |  |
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
| P146 | held | 5 | 222 | 16 |  |
| P147 | held | 3 | 121 | 147 |  |
| P148 | held | 8 | 260 | 9,398 |  |
| P149 | not exercised | 0 | 0 | 0 |  |
| P150 | not exercised | 0 | 0 | 0 |  |
| P151 | held | 1 | 32 | 1 | Not `--abandon` |
| P152 | not exercised | 0 | 0 | 0 |  |
| P153 | held | 1 | 29 | 2 | Not from before an upgrade |
| P154 | not exercised | 0 | 0 | 0 |  |
| P155 | not exercised | 0 | 0 | 0 | Not `NOSPACE` |
| P156 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P157 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P158 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P159 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P160 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P161 | not exercised | 0 | 0 | 0 | No older release or newer etcd was run |
| P162 | held | 3 | 68 | 152 |  |
| P163 | held | 3 | 68 | 29 |  |
| P164 | held | 3 | 68 | 8 | Not scrubbing |
| P165 | held | 1 | 12 | 1 |  |
| P166 | held | 1 | 21 | 1 |  |
| P167 | held | 1 | 21 | 1 |  |
| P168 | held | 1 | 21 | 2 | Only `Origin` and the content type |
| P169 | held | 1 | 60 | 3 |  |
| P170 | not exercised | 0 | 0 | 0 | Not `--superseded` |
| P171 | held | 1 | 29 | 3 | Only the replacement |
| P172 | not exercised | 0 | 0 | 0 |  |
| P173 | held | 5 | 192 | 34 |  |
| P174 | not exercised | 0 | 0 | 0 |  |
| P175 | not exercised | 0 | 0 | 0 |  |
| P176 | not exercised | 0 | 0 | 0 |  |
| P177 | held | 1 | 29 | 1 |  |
| P178 | held | 1 | 29 | 1 |  |
| P179 | **broken** | 5 | 192 | 302 | 3 × a help without exit statuses (known) |
| P180 | held | 5 | 192 | 10,140 |  |
| P181 | held | 5 | 192 | 10,141 |  |
| P182 | held | 5 | 192 | 74 |  |
| P183 | held | 5 | 192 | 9,738 |  |
| P184 | **broken** | 5 | 192 | 969 | 3 × `answers/repeated_request_is_refused_although_it_worked`; 2 × **new:** `answers/repeat_of_a_joined_move_moves_its_guest_again` |
| P185 | **broken** | 3 | 158 | 9 | 3 × `answers/repeated_request_is_refused_although_it_worked`; 2 × **new:** `answers/repeat_of_a_joined_move_moves_its_guest_again` |
| P186 | held | 5 | 192 | 75 |  |
| P187 | held | 5 | 192 | 1,012 |  |
| P188 | held | 5 | 192 | 1,215 |  |
| P189 | held | 1 | 21 | 2 | Not `vm create` |
| P190 | held | 1 | 21 | 5 |  |
| P191 | held | 3 | 68 | 171 |  |
| P192 | held | 5 | 192 | 2,376 |  |
| P193 | held | 1 | 21 | 3 | Only the filters |
| P194 | held | 1 | 21 | 1 |  |
| P195 | held | 1 | 29 | 3 | Four alerts, and none in a sound cluster |
| P196 | not exercised | 0 | 0 | 0 |  |
| P197 | held | 4 | 115 | 44 |  |
| P198 | held | 1 | 21 | 2 |  |
| P199 | held | 1 | 21 | 2 |  |
| P200 | held | 1 | 21 | 1 | Only unmovable domains |
| P201 | held | 1 | 29 | 1 |  |
| P202 | held | 1 | 21 | 1 |  |
| P203 | held | 1 | 21 | 1 | Only after a trial that passed |
| P204 | not exercised | 0 | 0 | 0 |  |
| P205 | not exercised | 0 | 0 | 0 |  |
| P206 | held | 5 | 192 | 323 | Only stops and kills |
| P207 | held | 2 | 34 | 2 | Only `leave` |
| P208 | held | 1 | 21 | 3 |  |
| P209 | held | 2 | 34 | 5 | Not the subnet |
| P210 | not exercised | 0 | 0 | 0 |  |
| P211 | not exercised | 0 | 0 | 0 |  |
| P212 | not exercised | 0 | 0 | 0 |  |
