# Moves that wait out a silence

**The problem.** Two seconds of silence aborted every open move. In a partition of 6 s on separate machines, that was six moves. Each retry starts a new QEMU, offers every page again and sweeps again, so its cost grows with the guest.
Three things ended such a move: its connection closed, its grants expired, and the coordinator aborted it.

## How the stream goes on

| option | why not, or its cost |
|---|---|
| A longer `failure_timeout` | Tried on separate machines with 15 s. No move aborted, but the uplink stood still for 9 s, since leaders and claims waited too |
| Connect again, and offer the open offers again | Not built. Pulled pages that were in flight would cross twice, and each call of a move would have to be repeatable |
| Connect again, and replay the stream from the last byte that arrived | Not built. It finds the peer back at once on any kernel, but each lane must keep a copy of what it has sent |
| **Keep the TCP connections** | Kept. Nothing above the connection changes |

TCP doubles its timer, so it tries 12.6, 25.4 and 51 s after a loss. `TCP_RTO_MAX_MS` keeps that at a second, from Linux 6.15 on. It has a trap: the kernel derives its own time limit from that maximum, and would give up after about 15 s. `TCP_USER_TIMEOUT` replaces that limit.
By the kernel's source, a connection whose window was closed as the silence began still ends after 15 probes. That was not tried.

## The bytes in the sockets

A silent sender's sockets hold granted bytes, which all leave when the path mends.

| option | why not, or its cost |
|---|---|
| Keep the grants, and have leaders leave room for them | Held grants may be half of the cap, and overdue ones are charged again each second. So the other moves would pay for 30 s. A leader that is cut off cannot renew them either |
| A socket filter that drops all that arrives | It stops the stream, but also the acknowledgement or reset that would end the silence |
| **Lower `SO_MAX_PACING_RATE` to two segments a second, and return the grants** | Kept. The leaders need no change. The sender takes new grants for those bytes before it lets them go |

Several streams could each get a part of what they need, and together all that may be held. So such grants are not renewed, and go back after 4 s.

## Claims

A destination releases the pages that it is pulling from a silent source, and leaves its pulls open. A neighbour that needs one then claims it again, as after any miss. If the source returns, that page has crossed twice, and is counted.
The other way, to cancel the pull, cannot work: its reply is already in a socket.

A frozen daemon's kernel still acknowledges, and so looks like a crowded link, which [allows no resend](resends.md). So the coordinator names the sources that their leaders have lost, and a destination that also hears nothing believes it.

## Pauses

A pause is cancelled at its limit, long before anybody notices a silence, and the move then waits as any other. With a limit of a minute, waiting would have kept the guest paused for 36 s instead of 2. So a pause is also cancelled as soon as the silence is noticed, unless the devices are being saved.

## Measured

`rough` ran once in full and once at an eighth of its size and cap, on three cores. Those were the limit, so the runs say nothing of the drain's time, and both were ended with three or four guests left.

| | moves in the partition of 10 s | aborted by it | heard again after it | pages that crossed again, after both kills |
|---|---|---|---|---|
| in full | 3 | 0 | within 1.1 s | 2,909, in 7.2 GB |
| an eighth | 3 | 0 | within 0.8 s | 605 of 617,722 |

On an idle machine of 32 cores, `rough` took 69.3 and 69.1 s with seeds 1 and 2, which is 1.39 times its floor. Each run had four aborts. **None came from the partition**, which lasted from 10 to 20 s.
Each came within 40 ms of one of the two kills, at 30 and 42 s, and one of its ends was the killed daemon. A move does not outlast its daemon. Of the pages that crossed, 0.08% and 1.1% crossed again.
An earlier run had two aborts, whose times were not kept. The first had the same reason as these: its connection had ended.
