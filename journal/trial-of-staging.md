# An operator's trial of staging, staged rolls and `--move-definitions`

## The question

These three had met only their authors' tests. Do they give right answers when they are used in odd orders, and with bad input?

The lab had four racks of three hosts, with libvirt 9.0, and twelve Linux domains of 192 MiB with autostart. The cap was 500 Mbps.
Each case ran once, at a load of 100 to 600 on 32 cores. So bytes and counts mean something, and times do not.

## What was wrong

| what was done | what happened | remedy |
|---|---|---|
| `stage r01`; a drain of a host elsewhere; then `drains set-cap` and `drains cancel`, as a script's clean-up gives them | The staging got the drain's cap, and was erased. In the last release, neither command changed anything at that point | A staging is the default only if no drain has been open beside it |
| The web page, in the same state | It showed the staging, and not the drain's verdict | The same rule |
| `stage r01`, `stage r01-h01`, `drain r01-h01` | The host had become a place of its own. Its drain adopted the staging, and erased the whole rack's pages | A host is dropped from the places if its rack is there |
| A staging of domains into a cordoned rack | It blamed their replicas, which domains do not have | The message leaves those out |
| `stage r01 --to r02`, `stage r01 r02` | It complained of a destination that had not been typed | The message names the staging, and `--to` |

For the first, always demanding an id was the simpler rule. It lost because `stage --detach` and then `drains pause` is plain enough.

A separate check found that an edit or `virsh undefine` of a shut-off domain could be lost while its definition moved.
The source compared its stamp before the destination's slow steps, and not after them.
Two calls from the source would not do: between them the destination drops the guest's lock, and settles the move as aborted. So the remedy is for the destination to call back.

## Rolls, with the power cut

| roll | moves | least | each rack's drain, MB | staged before it, MB |
|---|---|---|---|---|
| `--reboots` | 15 | 15 | 55, 130, 1.9, 2.2 | 0, 0, 53, 75 |
| `--reboots --return` | 24 | 24 | 55, 2.0, 5.9, 7.2 | 0, 107, 103, 83 |

After `--return` every domain ran at home, with its autostart. The audit passed across both rolls, and no staged page was left.

With `--return`, staging sent up to twice the 55 MB of an unstaged drain. It took 6, 5 and 3 guests for drains of 3:
the next rack holds the visitors from the rack that is off, and they go home before it is drained. They are now left out.

## What held

- No "safe to switch off" was false. `drains watch` without an id took no staging, and a staging's report exits with 3.
- About 25 bad commands and requests each got a clear error. `--keep "2 days"` is one of them; `2d` and `1d12h` work.
- Pause, a new cap, resume, cancel, expiry, a repeated `request_id`, and `rolls cancel`. The disks were empty after each end.
- Guests that were stopped, rebooted, suspended, moved by `vm move`, or made isolated after they were staged. The last one's old pages no longer counted as good.
- A staging at 20 Mbps waited for a `vm move`, whose uplinks had 500.
- A full disk was named, and the other guests were staged. After the destinations' daemons and the coordinator were killed, 98% was still good.
- A corrupted disk cost 1,093 resent pages, by the report and by the audit alike. After two hosts were wiped, the dry run foretold 39.4 MB, and 39.3 crossed.
- Definitions kept their autostart, metadata, VNC password and UEFI variables, also with odd names, and with three domains of one name moving at once.
  One with snapshots, one without its disk and one too large stayed, each with its reason.

A wrong guess: that domains of one name could swap their variables, whose file goes by the name. None of six did.

## Mended later

| what was wrong | remedy | not chosen |
|---|---|---|
| A staging was listed as staged although the rack with its pages had been drained | Each answer works out which guests could still reach their pages | Storing that: pages outlast a reboot, and count again after an uncordon. Staging again unasked: it would use uplinks in somebody's window |
| `roll --return` staged visitors | The plan leaves out the guests that the roll's unfinished racks have sent away | A list in the record, which the moves' records already give |
| After a repeat with another `--to`, the dry run foretold 46 MB where 18 crossed | A guest that cannot go to its staged rack is looked for in the staging's others | Asking every rack about every guest, which would delay each staged drain |
| The dry run of `--move-definitions` planned domains of one name onto one host | It keeps the names that it has planned, with those of running domains | |
| A domain needed a rack with two uncordoned hosts | One will do, if it would otherwise be refused or its pages are staged there | Always allowing that: the second host mirrors the record from which resends are counted |

Not tried: `virsh migrate` of a staged guest, `staging_disk`, a TPM, and libvirt 11.3.
