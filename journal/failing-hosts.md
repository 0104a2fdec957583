# A destination that fails moves

**The problem.** With arrivals hanging on one of four destinations, 40 tiny domains took 105 s in place of 16, with 20 aborts. A guest avoided a host only after it had failed there twice itself.
A move whose QEMU hung held its place until libvirt's Prepare timed out.

| option | why not |
|---|---|
| cordon such a host | The evidence is weak: a broken source fails at every destination. A wrong verdict would leave guests without a place |
| a shorter timeout for Prepare | It must allow for a busy host and a large guest, and every guest would still try that host |
| tell the planner | Plans are made only now and then, and do not reach a move that is open |
| **treat it as a [slow host](slow-hosts.md)** | Chosen. It loses only the guests that fit on a neighbour, so a wrong verdict costs only balance |

A host is *failing* once two guests in a row have failed there. It also is if it takes three times as long to begin a move as the slowest of the last 16, and at least 1.5 s.
The source tells its leader while it waits for that, and a redirect ends the wait. The verdict lasts 10 s, and twice as long each time. The loss of either end excuses a failure.

A drain no longer waits 10 s at its end for such a host to tidy up its empty QEMU.

`tests/libvirt/failover` breaks one of four destinations during a drain of 45.2 s. One run each, on a busy machine:

| its QEMU | drain, s | aborts | redirects | other moves' stall, s |
|---|---|---|---|---|
| fails | 49.0 | 3 | 0 | 0.2 |
| hangs | 55.6 | 0 | 2 | 0.05 |

In the second run [the limit on moves](overload.md) had fallen too low, which left the uplink idle for about 8 s. That is mended, but a repeat was spoilt by the machine's load. The 40 tiny domains were not run again.

**What is left.** Guests change hosts only inside their rack. If that has no room, each still has to fail twice before another rack is tried.
