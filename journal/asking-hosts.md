# Which hosts are asked whether they could run a domain

**The problem.** Every host checked every need of every leaving domain, in one question with a limit of 15 s, and again every 30 s.
For two racks of a fleet of 1,280 hosts, that is 1.6 million checks of a disk in each round. With lookups that made the question take 16 s, 0 of 40 domains moved.
A libvirtd that had just hung, in any rack, delayed the first move by 15 s.

**The least that must be asked.** A domain goes to one host. So its own needs, which are its name and its disks, need one answer. The needs that domains share need one from each destination.

## Options

The figures are for 1,280 domains with 3 needs of their own and 6 shared ones, among 1,280 hosts. Only the last option was built; the others are worked out.

| option | needs asked | why not |
|---|---|---|
| As before | 4.9 million in each round | |
| Ask nobody, and let the move find out | 0 | The dry run would know nothing, and each wrong host would cost an abort |
| Ask all hosts the shared needs, and then each destination the rest | 11,500 | It grows with the fleet. And where each domain has its own directory or device, no need of storage is shared |
| **Plan first, ask the destinations, and spread each refusal** | 5,928 to 348 hosts, measured | chosen |

## How it converges

A plan that tries hosts one by one could take as many rounds as there are racks. Three things prevent that.

- A need that one host fails is put to the rest of its rack, and to four more hosts. That dies out if under a quarter of the hosts fail it, as for a namesake, and otherwise reaches all.
- Eight or more needs in one directory are a *family*. A host that has failed one of them, and met none, is left out of plans. It is asked about another only for a domain that has no other place, so each refusal is still one that a host gave.
- A host that owes an answer for 2 s, and for three times as long as others have needed, is left out until it answers.

## What was wrong at first

- A failed question made its host count as silent for a minute. A change of a rack's leader would then have sent that rack's domains elsewhere. Now the question is repeated, and only lateness counts.
- The answers were to be shared by all drains. But each drain or dry run must see a host as it is after that command, and a repeated dry run would then have kept a slow drain from ever having its answers.
- If moves start with the first answer, they can take the room of a domain that turns out to have only one host. So the first moves wait for the first plan's answers, for at most a second.
- Whether the hosts in doubt had been asked was judged need by need. If some refused a domain's directory and the others its disk, it waited for hosts that had answered. A test showed that once in four runs.
