# An independent check of the move file

**Problem.** Gangway now owns a domain only while it moves. That replaced most of the code behind promises 2 to 4 for domains, and added
`vm definition` and `vm settle`. This check judged the new code by what clients sent and got back. The source was read for ideas, but no verdict
rests on it. All verdicts are model-labelled.

**Result.** Faults alone never doubled, lost or changed a guest. The serious finds were all in the administrator's commands, and came from aimed cases.

## The campaigns

Six domains were drained to and fro between two racks of three hosts, under software emulation: a Linux database, two that write to their disks
and read back, and three without a disk, whose lock could hide a second copy. A loss of power dropped unsynced writes to the system disk too.
Most faults struck an end of a move that was held at its quiet stop, its pause, its handover or its resume. Meanwhile:

- on each host, a manager started whatever was defined and shut off, four times a second;
- an operator gave each `vm settle` that `vm list` advised, and random ones that nobody had advised;
- an owner changed titles and autostart, and a reader asked for lists, reports and definitions.

| libvirt | code | drains | faults | committed | aborted | requests |
|---|---|---|---|---|---|---|
| 9.0 | 478c0e50 | 22 | 27 | 131 | 93 | 1,773 |
| 11.3 | 478c0e50 | 22 | 30 | 121 | 93 | 1,718 |
| 9.0 | 478c0e50 | 19 | 23 | 111 | 70 | 1,344 |
| 11.3 | 60a26fe9 | 21 | 27 | 122 | 75 | 1,412 |

The faults were 56 losses of power, 18 partitions, 15 killed and 8 stopped daemons, and 10 killed libvirtds. The judge caught all 15 planted lies in each record.
Two drains exited with 3, each for a true reason: a host was off, or had just returned.

| promise | verdict |
|---|---|
| Byte for byte | Held: 1,256 resumes had their pause's hash, and no guest read wrong data |
| One outcome, one place | Held: no two runs overlapped, and no outcome changed. The hook refused 474 starts |
| Always runnable | Held: after each drain, each domain ran and was defined on one host. There were 88 boots, each after a loss of power |
| Committed is saved | Held: 731 saved definitions were the right domain's, and none was missing |
| Safe to switch off | Held: no QEMU was left, and move files only on hosts that were confirmed off |
| Each page at most once | Held: 262 of 2,039,426 pages crossed again, after a fault. They were not counted as resends, but the report named their rack as uncounted |
| Under the cap | Held, at 79% at most. So the cap was not pressed |
| A drain that leaves a domain on a lost host exits with 3 | **Broken** in 5 drains: find 13 |
| A list has each running domain, or names its host as silent | **Broken** in 1 of 2,555: find 16 |
| Edits follow a move | Held for titles. **Broken** 5 times for autostart: finds 14 and 15 |
| Pauses, throttling, hooks, isolation, wrong stores, full or old disks, upgrades, KVM | Not tried |

## The finds

The last column is as of de664b38.

| | what happened | now |
|---|---|---|
| 1 | `vm settle` of a move that had ended long ago defined a deleted or migrated domain again. It then **ran twice** | fixed |
| 2 | `vm definition` printed a namesake's XML | fixed |
| 3 | A namesake hid a stranded domain from the list, and overwrote its saved definition | fixed |
| 4 | `vm settle` silently gave a stranded domain an empty TPM and new firmware variables | refused. The list still advises that command |
| 5 | After `confirm-off` of a destination, a rebooted source booted its old definition, **into the base image** of a later snapshot | fixed |
| 6 | `vm settle` defines XML from before such a snapshot, with autostart | it warns |
| 7 | A stranded domain is started on a third host. Its source returns, and starts **a second copy** | the list asks for `vm settle`, which prevents it |
| 8 | A transient domain was said to be shut off at its source, which had nothing | the event names the command |
| 9 | After `virsh undefine` at the destination in the pause, the move commits, and no host has a definition | **open** |
| 10 | `confirm-off` accepted a host of which only the daemon was dead. The domain **ran twice** | fixed |
| 11 | `host forget` accepted a silent host with a running domain, and its rack was **called safe** | fixed |
| 12 | `silent_hosts` lacks a host whose libvirtd hangs, and one that was confirmed off and has booted without its daemon | **open**. Neither host is called safe |
| 13 | A drained host dies while a domain waits for its turn. The drain exits with 0, and nothing names that domain | **open** |
| 14 | A domain that was started just as `vm settle` defined it lost its autostart | changed in bec7cdff; not tried again |
| 15 | Autostart that was switched off just after an arrival was switched on again | narrowed in b9888948, but **open** |
| 16 | Four seconds after all daemons had restarted, a list lacked three running domains, and named no silent host. The next was right | **open** |

These held, on libvirt 9.0: 18 odd names through a drain, labels and a reboot with all daemons down; three namesakes in one drain that lost its coordinator;
a blackout at four moments of a move, with no daemon afterwards; `virsh resume` at both ends while the store was stopped; a source that returned after
23 more drains and `host forget`; `drain --to`; the removed settings; and about 50 bad requests to the commands and the API.

## After the last fixes

A fifth campaign ran on de664b38, with libvirt 9.0: 32 drains, 50 faults, 192 committed and 106 aborted moves, 470 resumes and 1,786 requests.
The judge objected once, to find 15: autostart that was switched off 30 ms after a resume came back.

## Wrong guesses

- Random settles were expected to find what find 1 found. Nearly a thousand did not, since nobody deleted or migrated a domain in the campaigns.
- The judge first called a drain unsafe if a move file was left on a host that was confirmed off. That rule was wrong. Its replacement asks whether each domain got away from such a host, and objects to find 13.
