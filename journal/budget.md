# A grant counts until a second after it is acknowledged

**Problem.** No second may hold more than the cap, and the drain should use nearly all of it. A sender
uses a grant some time after it gets it, and the kernel sends the bytes some time after that.

**Options**, compared on paper.

- *Rates leased to each move.* A move that is hashing or waiting for a neighbour wastes its lease.
- *Byte grants that expire after `e`.* A second can then hold `rate × (1 + e)`. An expiry of 10 ms costs
  1% and is missed all the time on a busy host; one of 100 ms costs 10%. Neither covers bytes that sit
  in a socket during a partition.
- *Byte grants that stay counted until acknowledged*, and for a second after. The bound holds for any
  delay, and the cost is only what is really outstanding: about one grant, 3 ms.

The third was built. On the first run of `standard` the fullest second was 0.996 of the cap, and the
uplinks ran at 99% whenever there was something to send.

A window alone would let a second's worth go at the speed of the link and then nothing for the rest of
it, which a paused guest would meet. A token bucket with 12 ms of burst spreads the grants.

A sender asks only its own lead, which asks the other rack's. Asking both directly would need a
connection from every sender to every lead, and the source's lead would not know whether its uplink is
idle for want of moves or because the other end is full, which is what admission needs to know.
