# Pages that wait for a late neighbour

## The problem

Every offer has fingerprints for every dedup server of the rack. One silent server therefore stopped all moves, in two ways. A
round of claims waited for its slowest part. And the offers that waited filled their source's window.

## The options

- **Ask somebody else after a timeout.** The late host may be pulling those pages, so they would cross twice. A slow host has not failed.
- **Answer the offer with those pages left out.** The source would take them for written pages, hash them again, and perhaps throttle the guest.
- **Keep the offer open, and take it out of the window.** Only this was built, since it changes no rule of the claims.

A host is *late* once it owes a reply and has sent none for 100 ms. A round hands out the other servers' answers without it. The
destination tells its source how many offers wait only for late or slow hosts, and the source opens as many more, up to 256. That
is 1 GiB of pages, or about a second at a host's full speed.

## The result

12 domains of 256 MiB entered four hosts at 400 Mbps, on a busy machine. The table has the longest time for which the uplink
carried under a tenth of its rate. No run was made without the change; `LateHolder` and `IndexClient` test it.

| the host is | a holder and dedup server | also the rack's leader |
|---|---|---|
| killed | 0 and 0.2 s | 1.4 to 1.5 s |
| frozen | none | 2.0 to 2.1 s |
| cut off | 0.4 s | not run |

The leader's stall is the wait for grants, and has other causes.
