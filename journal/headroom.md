# Headroom, vCPUs and separate racks

In a roll of four small racks at 872b4a4a, two hosts reached 100% of their memory while seven stood empty, and three of four databases ended in one rack.
The search minimizes time and bytes, and both favour the rack that has similar guests.

| option | verdict |
|---|---|
| A hard limit, such as 90% | It refuses guests that fit. `memory` in a host's configuration is that limit already. Not built |
| A term in the search's score | It needs a rate of exchange between seconds and fullness, and would change every plan, even where no host is crowded. Not built |
| **A last step that acts only on crowding** | Chosen. It is `placement/headroom.cc` |

The step returns the plan untouched if no host passes 90% of its memory, or its share of vCPUs. Otherwise it spreads again within the same racks, which cannot change the bytes on the core.
Only if a host is still crowded while another stands empty does it search again, with the lower limits. It keeps that result if as many guests have a place, and as many in a roll's finished racks.
Those drains do pay: each further rack gets its own copy of the shared pages. The 10% and the factor of 1.25 are judgement, and were not tuned.

`scenarios/domains.toml` has one destination rack, which ends two thirds full, so the step cannot change its bytes. That was reasoned, and not timed.
The roll of four racks now ends with no host above 75%, in the least number of moves.

`--separate-racks` is a hard rule. The plan keeps it, and each order checks it again against the other drains' reservations. The check leaves out the guest itself, or a host's drain
could not keep it in its rack. Its gain and its cost were not measured.
