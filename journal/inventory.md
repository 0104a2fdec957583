# The coordinator's inventory

**The problem.** A domain has a record only while it moves. But lists, room, groups, plans and "safe to switch off" need every domain, and a fleet has 25,600.
The coordinator must learn them from hosts that may be slow, silent or lying, under the cap, and again after each election.

## Getting the lists

Only the last option was built. The others' figures are worked out for 1,280 hosts with 20 domains of 1.1 KiB each, which is 28 MB in all.

| option | cost | why not |
|---|---|---|
| Keep each host's list in the store | 22 KiB through etcd for each change, to every control host | It is the mirror again, and the store's size sets the lowest cap |
| Ask all hosts for each command | 28 MB for each `vm list` or plan | One silent host delays every command, and a drain plans many times |
| Put whole lists into the leaders' reports | 700 KiB a report | Reports are charged, but never wait for a grant |
| **A digest in each host's health, and a fetch when it changes** | 9 bytes a host, and 22 KiB for each change | chosen |

Each fetch asks one host, four at a time in a rack. A question to a whole rack would wait for its slowest host, and at 2 Mbps its answer would take 3 s of the uplink.

`DomainsTest.AFleetIsFetchedOnceAndAfterwardsOnlyWhereItChanges` has a fleet of that size. In one run, a new coordinator had all domains 1.0 s after its election, and built `vm list` in 136 ms.
The simulated hosts shared its thread, and the machine's 32 cores had a load of about 140. One new domain then cost one fetch.

## One view

A listed domain is given the shape of a running guest's record, and `Records::guest()` returns the ledger's record if there is one, and else that.
So the planner, the dispatcher and the counts of room needed almost no change. A second kind of guest in each of them was the other choice.

## The gap after a verdict

A commit removes the record, while the source's last list still has the domain, and the destination's does not. A drain would order it away again, and give its room to another.

- Dropping every answer that was asked for before a verdict would starve a busy destination, which has a verdict every second.
- Instead the verdict corrects both lists, for that one UUID, in the same instant as the record goes. An answer that was asked for earlier cannot change that UUID.
- A loser's copy does not count until the loser has settled. That follows from the store, so a new coordinator knows it too.

## Silence

A new term has no lists. A host without one takes no guest, and a drain waits for it unless it is unreachable. The drain is then not complete, and not safe.
"Safe" never goes by the cached list: each answer asks the hosts again.

A silent host keeps its last list, since its domains probably still run, and still count for their groups. A reboot or `confirm-off` drops it.
A host that was confirmed off may boot with its daemon down, and start domains. The power probe used to show that. The coordinator then tried its address before it counted the host as safe.
That was not enough: see [a host that boots unheard](bugs/host-boots-unheard.md).

## A lying host

| it | at worst |
|---|---|
| sends a huge list | Over 4,096 domains or 8 MiB, the list is refused, and the host counts as silent |
| changes its digest all the time | Its fetches take 1% of the cap, and 1 MB a second at most |
| lists another host's name | Both domains get their unique names. One on a host that is being drained keeps its name |
| lists another host's UUID | A false "runs twice", and the domain may be listed on the wrong host until its own is drained. Questions to all hosts carry only hashes of UUIDs, so it must have had that domain, or have led its rack |
| hides its own domain | That domain is left behind, and its rack is called safe |

Answers are not signed, so a leader can do all of that for the hosts of its rack.

## What was wrong at first

- `confirm-off` does not return a domain to its source if a third host lists it, since others may have migrated it on. At first any third host counted.
  The simulator found that the silent loser of an earlier attempt lists it too. The source then gave up the only definition on a live host.
- `vm settle` took a copy for running unless its host had reported a standstill. Hosts report one only after 3 s, so it refused good commands. Each fence now says whether the copy runs.
- A drain whose source died in a move ended as safe once that host was confirmed off, although the domain's only definition was there. Such a drain is now incomplete.
