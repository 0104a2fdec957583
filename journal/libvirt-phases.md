# Moving a libvirt domain

**The problem.** Gangway's engine moves memory, and one transaction decides where a guest runs. libvirt and
QEMU want to do both themselves. The public migration API resumes the source after any error: with the reply
to Finish dropped, both copies ran. So the agents call the five phases one by one, and take only device state
from QEMU's stream. [architecture.md](../docs/architecture.md#how-a-domain-moves) has the sequence.

Times here are from single moves of guests of 192 and 256 MiB under software emulation, on a busy machine.

## Calling the phases

libvirt exports them under the symbol version `LIBVIRT_PRIVATE_x.y.z`, which changes with each release.

| option | for | against |
|---|---|---|
| link against them | the compiler checks nothing either way, since the header is not installed | the package would run with one release only |
| a client of libvirt's RPC | the RPCs are stable, and calls could have deadlines | XDR, authentication, keepalives and streams: about 400 lines, beside the library that the rest needs anyway |
| **find them with `dlsym`** | 25 lines. Each function mirrors its RPC, and their declarations are the same in 9.0 and 11.3 | a release could drop them. That is then a clear error before anything has happened to the domain |

One build moved domains with both libraries.

## The destination reads a tunnel

With a `unix:` address the destination's QEMU makes the socket itself. It is not root, and AppArmor confines it,
so it would need rights to a directory of ours. With `PrepareTunnel`, libvirtd gives it a pipe, and we write
through libvirtd. That has no return path, so the filter drops the two commands that open and test one. It
also means that QEMU exits as soon as its libvirtd dies, which is how the agent notices.

## A job only when it is needed

The first plan held one job from Begin to Confirm, as libvirt does. Three things spoke against it.

- libvirt allows Suspend during a job, but not Resume. So there could be no quiet stop.
- QEMU logs dirty pages from Perform on, which costs the guest faults for the whole move.
- A pause that ran late could not be tried again, and the whole move would be lost.

But the destination gets nothing from the stream until the pause, and Prepare's cookie can be used again. So
`begin()` makes a job only to get the XML. The quiet stop is Begin, Suspend and a cancelled Confirm (12 to 16 ms,
with the connection). Perform starts when the sweeps do. A cancelled switchover ends the job, and the next one
starts another, at the price of one more pass by QEMU. Between jobs others may change the domain. Each job
therefore compares its XML with the one that was offered, less the balloon's size.

## Choosing the time of the pause

QEMU sends all RAM once, and stops the guest when little is left. It waits while nobody reads. The reader stops
about 200 MiB before the end of the first round: that many zero pages fit in the socket's buffers.

| then | result |
|---|---|
| suspend the guest, and read on | the pause would include all that the guest has written since Perform began, at 2.5 GB/s. Not built |
| read on, and let QEMU decide | QEMU judges its speed by the last 100 ms, in which it sent nothing, so it goes round in vain. A fast writer would never stop |
| **read on, and suspend once a round is short or no longer shrinks** | 1 to 6 ms from the stop to the end of RAM, and 5 to 22 ms more until Perform returns |

Reading on takes 50 to 120 ms for these guests, and longer for one that has written much. Gangway's own rounds
continue meanwhile.

QEMU 10 would also wait for `switchover-ack` from the destination. Removing that capability from Prepare's cookie
made both versions behave alike. It is now [kept](cost-of-a-move.md#a-pause-on-a-busy-host).

**A wrong guess:** that the guest's memory is still once `virDomainSuspend` returns. If QEMU has just stopped the
guest by itself, libvirt answers from its own record, and QEMU sends that event *before* it waits for the
disks. The stream's END section proves it, but comes 10 to 120 ms later, after QEMU's last round. So the agent
sends QEMU one more command, which QEMU cannot answer before the disks have. The final pages then go while QEMU finishes.

**A bug:** QEMU's downtime limit was set to 1 ms only after the first round. Guests of 256 MiB moved, since that
round was over before QEMU had measured its speed. One of 512 MiB was stopped early, 17 times of 17.

**Another:** that the answer on the return path could be sent early. QEMU 7.2 closes the whole socket when it
reads it. The devices have no lengths, so the filter finds the end by the description that follows them.

## Which blocks the engine moves

At first only blocks over 16 MiB. OVMF's code then crossed in every pause: 4.7 MB of state, 1.6 MB compressed,
the same for every guest, and Finish took 47 ms where a plain machine's took 18. A display's memory could add 16 MB.
Now the engine moves every block over 2 MiB, so those are sent ahead and once for a rack. The limit is the largest
size of the ACPI tables, which change their size as they load.

## Pairing blocks by name

Two NUMA nodes of one size look alike from outside. Swapped, every page would pass its check.

| option | against |
|---|---|
| the order of their addresses | it differs after a DIMM was plugged in, and can for small blocks |
| the monitor | it taints the domain, and does not answer at a destination |
| a marked page down the stream for each block | that names the destination's blocks only. At the source nothing may be written, and the names arrive with Perform, long after the first page has to be numbered |
| **QEMU's own records, found in its heap** | it depends on a private structure, which is the same in 7.2 and 10.0 |

A record counts only if it has the block's address and its size twice, and each block must have exactly one name.
Otherwise the domain is refused. Only domains with blocks of equal size need the search, which takes about 40 ms.

## Throttling

| option | against |
|---|---|
| `vcpu_quota` | libvirt refuses it during a job, writes it into the XML, and keeps it if the daemon dies |
| QEMU's auto-converge | it follows QEMU's stream, which is not what is slow |
| `SIGSTOP` | it stops the monitor too, and lasts if the daemon dies |
| **`ptrace` on the processors' threads** | a daemon that is itself stopped may keep them stopped until it runs or dies |

## Many domains on busy hosts

24 busy domains of 256 MiB on one machine of 32 cores took 10.5 to 14.6 s at 2 Gbps. `virsh migrate` took 6.4 to 6.9 s, and
Gangway's own launcher had taken 3.0. Nearly all moves were open at once, made 8 to 38 rounds, and ended in the last 3 s.

libvirt needs 0.5 s for Prepare on an idle host, 0.4 s of it to ask QEMU about 400 properties of the CPU. The uplink is idle
meanwhile, so the leader starts more moves, and they reach their last rounds together. A move does not pause while a short round
is slow: it sent the same 500 hot pages again at once, at an urgent priority, for up to 10 s. So the moves kept each other slow
until that time ran out. Now such a move rests for a random time, on average four times its round.

With six domains on a loaded machine, one run each, the daemons' CPU went from 34 s to 17 s, and the pages sent again from 677 MB to 279 MB.
But the main cause was that the lab starved the daemons. [libvirt-lab.md](libvirt-lab.md#against-virsh-migrate) has that, and what the rest is worth.

Not built: sending pages before Prepare returns. QEMU has its RAM after about 0.15 s, so that could gain 0.4 s at the start of a drain.

## What the faults found

| fault | what was wrong | now |
|---|---|---|
| the destination's agent is killed inside Prepare | libvirt destroys an arriving domain when its client goes, but not if that happens during the call. The paused domain stayed for ever | the instance's directory notes that Prepare is under way, and the next daemon destroys the domain |
| the destination's QEMU dies while the handover is being decided | the healthy paused source was destroyed, since a guest with a disk never goes back once it may have run | the destination knows that it has not run, and tells the ledger |
| the destination's QEMU dies during the copy | each write to it threw before its pages were in the vault, so 10 MB crossed for nothing | those pages are stored all the same, and their bases are read from the vault |

## Known limits

- QEMU saves a suspended domain only once. After an abort it is refused until it has run for a moment, which Gangway must not cause.
- The destination's QEMU announces the guest's MAC addresses as it loads. After a later abort, switches send to
  the wrong host until the guest next transmits.
- If an administrator suspends a domain while Perform runs, and the move then aborts, libvirt resumes it.
- A device that saves state while the guest runs, such as VFIO or virtio-mem under QEMU 8, is an unknown stream.
