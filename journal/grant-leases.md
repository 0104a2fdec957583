# Grants that expire

**The problem.** [Granted bytes could wait in a socket](bugs/new-leader-misses-bytes-in-a-socket.md) for longer than a new leader left room for them. The lab counted 1.09 times the cap.

| option | why not, or its cost |
|---|---|
| A sender closes such a connection after a second without a leader | Tried before. It aborts moves while a slow leader resigns, and misses a change of the receiving rack's leader |
| A new leader grants half until every earlier sender has answered, or its connections must have failed | A leader that has lost power never answers, and a connection whose peer is heard lives for 60 s. By arithmetic, each such loss would add 30 s to a drain |
| Close any connection whose bytes are undelivered for some seconds | A slow link is no failure, and its pages would cross twice |
| **A grant is a lease, which both leaders renew** | Kept. Half the cap lasts 5 s and not 3.25, which by arithmetic adds 0.9 s to a drain for each change of leader |

A renewal is sent only for bytes that are undelivered after 500 ms, so an ordinary drain sends none. Only a leader that the ledger has lately confirmed renews, so its successor knows when the last lease ends.
The lease is `failure_timeout` and 2 s, so that a sender on a slow link can outlast a leader's loss of power. A move now aborts if its bytes are held up while one of the two racks has no confirmed leader, both for about 4 s.

A leader must know whether it already counts the bytes that it renews. Comparing the grant's age with the leader's own would go wrong by the message's delay, which on a slow link is long.
So each grant names the accounts in which it is counted.

**A second hole, found by reading.** A leader that lost a host took all its bytes as delivered, though they might still be in its socket. It now leaves room for them until their lease ends.
Keeping them as held would have been simpler. But under a thin cap they can be all that may be held, and a neighbour's paused guest would wait for 4 s.

## The rules in full

**When a leader fails**, its successor grants nothing until the old one no longer can: 1.35 s after its election, or after a host's unanswered takeover notice in the ledger.
Overdue bytes are charged to the new leader, in both racks. A sender that is cut off cannot report its own, so the new leader leaves room for them until their grants
have expired, and [a frozen sender's receiver has given up](bugs/frozen-senders-bytes-pass-a-new-leaders-cap.md): for 65 s, by default. That room is an eighth of the cap if the old leader had promised to let senders hold no more, and otherwise half. (`rack/hold_promise.h`)

**A grant expires** after `failure_timeout` and 2 s more. A sender whose bytes are held up has both racks' leaders renew it, twice a second. A leader does so only while
the ledger confirms it, and leaves room for the bytes if it has not granted them itself. If a grant expires, the sender closes that connection, which discards the bytes and aborts its move.
A leader that loses a sender leaves room for its bytes for as long. (`net/pacer.h`)
