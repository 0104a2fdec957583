# A dry run asks Nova's scheduler, and plans follow soft groups

## The problem

Gangway names each destination, and Nova's scheduler only says yes or no. Its filters are in its own configuration.
So a dry run passed an instance that the drain then left behind, and no plan looked at soft server groups. Two tests showed both.

## Asking the scheduler

| option | result |
|---|---|
| Copy the filters into the planner | Rejected. No API says which are on, and a site may have its own |
| Start a migration, and abort it | Rejected. It changes the instance's state and its history |
| The scheduler's check for a rebuild, which claims nothing | Rejected. It runs only the few filters that are marked `RUN_ON_REBUILD` |
| `select_destinations` for a made-up consumer, and delete its allocation | Rejected. It takes room from real builds for a moment, and leaks it in a crash |
| **`select_destinations` without a list of instances** | Chosen. The scheduler then runs its prefilters, Placement's query and all filters, and claims nothing. That path is kept for old conductors, and is in each release from 26 to 34 |

The scheduler has only a queue, so a driver must ask. It is the source's, which is known to run.

- It is not one of a domain's *needs*, although those have all the machinery for asking hosts. A drain would then ask before each migration, which asks again.
- The scheduler names one host, and not all that pass. So a refusal is followed by one question about all hosts with the same aggregates and traits. If it refuses those too, all are ruled out by its own word. To rule them out unasked would have been a guess: the test of `tests/nova/scheduling.py` has two alike hosts, of which one passes.
- At most 16 questions are open, for 15 s, since a dry run of two racks has 1,280 instances and the cloud needs its scheduler. The rest are counted in the plan, and are no obstacle: a cell that may not call upwards could otherwise never pass a dry run.
- The request leaves the server group out. The plan knows where the members are going to be, and the scheduler only where they are.

## Soft groups

They are applied after the search, by moves and swaps that fit (`placement/soft_groups.cc`). So a preference never costs a guest its place, and a problem without such groups costs nothing.
Two other ways were considered, and not built. To pin the members first, as for staged guests, needs a second search, and loses all preferences if one guest is then left out. A term in the search's cost would need an exchange rate between seconds and an owner's wish.
The price is that a member may go to a rack that has fewer of its pages. That was not measured.
