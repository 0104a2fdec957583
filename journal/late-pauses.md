# After a late pause

**Problem.** At `b2a3326a` a fast writer was stopped in vain three times, and was then refused with `throttled` at 0. `virsh migrate --auto-converge` moved it.
A guest was throttled only if its rounds stopped shrinking. A late pause reset the throttle, and the next attempt began with no memory. Of 64 late pauses in an independent review, none was in a throttled move.

Most of those pauses waited for QEMU's stream, [which is gone](no-stream.md). But rounds can still promise a pause that does not fit:

- A round of all hot pages may just fit its allowance. The pause sends them too, and reads them once more beside that.
- A direct read is reported when it starts, and lands later. A round in between sends the old content, and only the pause finds the new.
- A burst can begin between the last round and the stop.

## The rule

A late pause says what the guest's writes cost it: its final pages, those that only its check found, and the pages that it had to read.

| the late pause | the next pause |
|---|---|
| had over 1,024 such pages, or over 64 MiB to read, and they took longer than their allowance | comes under a throttle of 90% |
| was of a throttled guest | comes under a tenth of that speed, or 99% at most |
| was the second, of a guest that writes at all | comes under a throttle of 90% |
| was none of these | waits for the turn at both hosts that full reads take |

The throttle begins only when all else is ready for the pause. One round follows, and then a quiet stop. That lets reads land, the check after it finds their pages, and the pause need not read what was written before it.

## Options

| option | why not |
|---|---|
| Steps of 10%, as QEMU takes | A domain has three stops. A pause is a dear way to find the right step, and a hard throttle for a few short rounds costs less |
| A throttle after every late pause | On busy hosts about 5% of pauses are late, whatever the guest does. Quiet guests would be slowed for nothing |
| The coordinator remembers, and tells the source in its order | We added the fields, and took them out again. A move's statistics arrive after its end, and an emulated guest's next order does not wait for them. The source is the same host in each attempt, and already knows |
| Compare all reported pages before every pause | It would spare a direct reader its first late pause, but every heavy writer would read its hot memory once more while it goes on writing. Not built, so not measured |

We feared that a quiet stop under a throttle of 99% would be long, since QEMU waits for each processor. It took 2 to 4 ms with idle cores, and up to 28 ms under 90% with none.

## Measurements

Four cores, software emulation, a limit of 300 ms and a cap of 3 Gbps. Each writer moved alone, five times. Stops are timed inside QEMU.

| writers | libvirt | moved | late pauses | longest stop |
|---|---|---|---|---|
| 8 boot sectors: 128 MiB to 1 GiB hot, at 500 MB/s to 4 GB/s | 9.0 | 40 of 40 | 3 | 249 ms |
| 7 Linux guests, at up to 500 MB/s | 9.0 | 35 of 35 | 0 | 159 ms |

So removing the stream did most of it. Each late pause on 9.0 was cancelled after 221 to 225 ms. The next attempt was throttled by 90%, and paused for 31 to 59 ms.

A Linux guest that reads 24 MiB at a time from its disk moved 5 times in 5 at 600 Mbps, with `--dedup off --compress off` so that each read had to cross.
Once a read landed in its pause, which was cancelled after 221 ms. The next took 44 ms, under a throttle of 99%.
Four heavy writers and that reader, together and with no idle core, drained 3 times in 3. The longest pause was 281 ms, and the worst slowdown 48%.

## The last stop

**Problem.** On [separate machines](separate-machines.md#twenty-domains-a-host) a source with a slow link had two domains refused. Each spent its three stops within half a minute.
The last stop waited for idle cores, which that host had. Rounds of 300 pages took 110 to 410 ms, and a move pauses its guest after at most 10 s of those.

The last round foretells a pause well. These are all 992 pauses of eight drains there, by the length of that round:

| the last round, ms | under 50 | to 100 | to 150 | to 250 | longer |
|---|---|---|---|---|---|
| pauses that fitted | 379 | 500 | 34 | 16 | 9 |
| pauses that were cancelled, or ended their move | 2 | 13 | 8 | 21 | 10 |

**The rule.** A domain's last stop waits for three quick rounds in a row, since a slow host has a single one now and then. The guest is not throttled meanwhile.
That stop has a move of its own, [at the end of the drain](#keeping-the-last-stop), with both hosts to itself. It waits a minute, and then tries anyway.

| option | why not |
|---|---|
| Wait without an end | A host that never recovers would hold the drain open, and its administrator would get no answer |
| Refuse the domain when the minute is over | 25 of the 56 pauses after a round of over 150 ms still fitted |
| Go by the verdict "slow link" | It was not in force at either refusal, and it says nothing of the destination |
| Save the second stop too | Twelve of 16 second stops after such a round were in vain, so this would spare guests a stop. But it holds a starved host's few slots. It [came later](bypass.md#waiting-for-quick-rounds), with a patience of 10 s |

## Keeping the last stop

**Problem.** In a drain of 1,280 domains, seven spent all three stops in one move, within 16 s. None was tried again when the racks fell idle.
Quick rounds do not rule that out, since a pause also waits for hosts that have no part in its move.

**The rule.** A move never spends a domain's last stop after a cancelled one. That stop waits until the drain has no moves but other last stops, and for 5 s at least.

| option | why not |
|---|---|
| A fourth stop at the end | It breaks the promise of three, and the third is as good if it comes then |
| Retry each such domain alone, one after another | A large drain has about ten of them, and they need only their own hosts to be quiet |
| Count the stops from the last aborted move, as before | One guest that can never move [cleared every other's count](bugs/neighbours-aborts-let-a-domain-be-stopped-without-end.md) |

**Its cost.** A drain in which a domain has had two late pauses ends one move later, and up to 5 s more. At full size it cost 20 s, so that stop now [waits only for half idle racks](full-size-schedule.md).

## What a cancellation cannot do

QEMU has its main lock while it waits for its disks, and while it writes the last of its devices. No command can resume the guest until that ends, so storage that stalls just then still lengthens a pause.
