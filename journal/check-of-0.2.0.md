# An independent check of 0.2.0

A model that wrote none of Gangway brought [the list of promises](../tests/checker/PROMISE-LIST.md) up to date with the manual. It read the newest code
(Nova, staging, rolls and moved definitions), and tried the likeliest faults. After the last fixes it recorded clients of libvirt's domains while nodes failed.

**In six records, no guest changed, ran twice or lost its definition. No "safe" was false, and no second was over the cap.** One new bug stays open:
[a dead entry in libvirt](#a-dead-entry-in-libvirt) can keep a host from being called safe. Two pauses passed their limit.
**The check is far from whole.** At a load of 250 to 630 on 32 cores, only one of the checker's eighteen runs was completed, and two more in part.

## Findings before the last fixes

| finding | how it was shown | outcome |
|---|---|---|
| **A Nova instance could run twice.** If its source's nova-compute stayed dead, 20 later drains removed the move's verdict. Once that source was confirmed off, Nova heard that the guest had stayed, and could evacuate it | by reading | Fixed in de824b8a |
| **The documented recovery of a lost source hung its nova-compute.** Nova destroys an evacuated instance as it starts. The driver made that wait for a migration, which waited for the end of the start-up | Nova's source, and the driver on mocks | Fixed in 57ea7190 |
| **`--move-definitions` exited with 0, and left a guest's only definition behind.** That guest ran as a transient domain elsewhere, as it does after a plain `virsh migrate --live` | in a lab | Fixed in 6be3c0a6. The same case now exits with 3, and says why |
| Two shut-off members of a group with `--separate-hosts` were defined on one host | in a lab | Not changed. The manual now says so |
| A rack that has not rebooted can be uncordoned once its roll has stopped waiting. `--reboots` does not wait for a control host | in a lab; by reading | Not changed. The manual now says so |

These held on f62eac0c:

- Seven shut-off domains stayed, with their reasons. Each had a local disk, volume, medium, NBD server or file of firmware variables.
- Staged guests were isolated, given another tenant, resized, or moved away and back. No page crossed twice for one tenant.
- `--return` left a namesake alone. Neither it nor `vm move` entered a host that had been called safe, or a rack whose roll's command was running.

## The record of the final source

The programs were those of 2c92d8a1, whose `src/` is that of c43ae035. Each seed was new, and nothing was run twice.
The last three records are by [the staging check's](check-of-staging.md#the-method) scratch recorder, since `promises` has no stagings or rolls.

| run | seed | libvirt | requests | faults | commits | objections |
|---|---|---|---|---|---|---|
| `aimed-domains` | 14109 | 9.0 | 5,603 | 13 | 18 | 0 |
| `domains`, stopped in the seventh of its eight rounds | 14111 | 11.3 | 13,468 | 36 | 121 | 6 |
| two rounds of `operators`, on emulated guests | 14209 | | 3,358 | 4 | 37 | 2 |
| two rolls | 1401 | 11.3 | 783 | 3 | 40 | 0 |
| one roll | 1402 | 9.0 | 699 | 3 | 20 | 0 |
| two staged drains, which also moved three definitions | 1404 | 11.3 | 936 | 10 | 12 | 0 |

Two runs of `fleets` were ended early to free their cores, and left no record.

In the last three records, all 197 resumes had the memory of their pauses. Of 891,873 pages, 28,298 crossed again, and exactly those were reported.
The rolls' stagings sent no page. The staged drains had 102,534 staged pages, and both called their counts doubtful. The fullest second had 41% of its cap, so the cap was hardly tested.
The judge caught 19 of 20 lies in the last record. It missed a false count of resends there, since the counts were doubtful, but caught it in the one before.

Owners also changed or started 20 shut-off domains while their definitions moved, on libvirt 9.0. The 12 commands that succeeded were all kept.

**Both objections to `operators` are the system's.** Two pauses lasted 6.2 and 7.0 s under a limit of 5 s, with no fault in force. The hosts were starved, and their probes said so.
That is the known limit of overloaded hosts.

### A dead entry in libvirt

**All six objections to `domains` have one cause, which is new.** A destination's libvirtd was killed while a domain was arriving, and the move aborted.
Seven minutes later, that libvirt still listed the domain as paused and transient. It had no QEMU, title or labels there. Gangway did not remove the entry.
It refused another move of that domain to that host. A later drain of its rack ended as not safe, "libvirt on r01-h01 runs the domain dom-7".

The guest ran on elsewhere, once, with its definition. So the objections about its title, tenant and state are the rules' mistake: they took the entry for the guest.
But a drain is to finish by itself once the faults stop (B5), and this one did not. It was seen once, after the source was frozen.
We have not reproduced it, found why libvirt keeps the entry, or tried a remedy. It has no test.

## The checker's own faults

- **Rule 13 took a domain for an emulated guest** unless its name began with `linux`. `spread` now has the domains from the scenario, and allows a boot by autostart only after
  that host has lost power. The [drain with faults on separate machines](separate-machines.md#the-faults) was judged again, with its domains added to its pack. Its two objections went, and none came.
- **The eight runs of emulated guests had lost most of their drains.** Since e7094e45 a rack with a control host rightly refuses their cap of 40 Mbps, so every drain without `--to` was refused.
  They now name the other racks, at the same caps. A drain of a control host's rack, which has no guest, gets 10 Gbps. Only two rounds have run since, and nobody else has reviewed these two changes.
- **It knows only the faults that it strikes.** A trial of `known-domains` on f62eac0c (seed 13001) ran at a load of up to 850 on 32 cores, and had 13 objections. Starved hosts fell silent, and the coordinator changed.
  Eleven were about domains listed as `unknown`. One drain ran for 298 s without a commit, but a new coordinator starts that count again. The last was the known loss of a `virsh suspend`. No rule was changed.
  `sites` had no objection in that trial.

## The review of two rules

| rule | verdict |
|---|---|
| Rule 37, since 5f77eafb | **Sound.** A refusal needs three late pauses in both the report and the guest's own log, and other refusals need what they did before. A fourth stop is counted from the report alone, which rule 36 holds against the log. It skips a drain whose limit has changed, even downwards |
| The audit's excuse for a batch that a fault held back | **As strict as promise 5.** It needs a failure of that batch's own host, and a report that calls its count doubtful. It never exceeds the pages reported as lost in flight. So it excuses nothing without a failure. It does take the time of the count from Gangway |
| Its 64 bytes for each page that a staged drain sends | **A little wider than its reason.** Only a page with a staged version needs them, but every page gets them. They excuse no duplicate in the logs of arrivals, which are counted exactly. They could hide unlogged pages: 1.6% of those that crossed, or 3% if they compress by half |

## Not checked

- Nova was only read, and ran in no lab of this check. Groups L to O still have no rule in `tests/checker`, but for N3.
- No run had hardware KVM, a TPM, or a fault during the move of firmware variables.
- Nothing here measures speed or the length of a pause.
