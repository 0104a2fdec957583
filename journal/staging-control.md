# Staging: the record, the coordinator and the lab

## The problem

At a fixed cap no drain beats its floor by much, so the only large gain left was to send pages before the window.
The control side had to add a job that lasts a day, and that shares one gang with a later drain, so that no page crosses twice across both.
Yet nothing may take that job for a drain: a script switches racks off on a drain's word.

The control side moves no pages, so its limit is only the delay that it adds. For the drain that should be nothing beyond one survey and one plan.

## Where the staging is kept

These were weighed by reading the code. Only the last was built.

| option | for | against |
|---|---|---|
| A table of its own, and a drain that names it | Nothing can mistake it | The vault's keys, the tickets, the list of open gangs and the erasing of logs all go by the drain's record. Each would need a second source, and so would pause, cap, cancel, list, watch and the removal of old records |
| A drain with `places` and a new state | Least code | Cordons, `--return`, the store's majority and "safe" all go by `places`. Each would need a test of the state, and a forgotten one gives a wrong answer |
| Moves that stop before their pause | The dispatcher and the retries come free | A move has a record and move files. It owns the domain, and would stand in the way of `virsh migrate` and of an urgent drain |
| **A drain's record of a new kind, without `places` or routes** | All that goes by the gang works unchanged. All that goes by `places` sees nothing, and the ledger can open no move for it | The drain has to take over the record |

`Records` keeps open stagings apart from open drains, so code that was written for drains never meets one.

**Adoption** is the transaction that starts the drain. It writes the drain's record over the staging's, and keeps the id, the secret and both keys.
There is no moment with two gangs or none. The price is that a drain adopts one staging, and that its end erases all of it.
So a drain adopts only a staging of which it empties a whole place. Otherwise the urgent drain of one host would throw away a rack's pages.

Because the id stays, `drains watch ID` of a staging exits with 3, although a `vm move` gets 0 there.

## Passes

A pass over one guest is an order with a flag, so the rack's leader admits it and grants its bytes as for a move.
It writes nothing to the store. Its ends read their authority from the staging's record, and its result returns in the leader's report.
The record has every guest, about 100 bytes each, so results are stored every 10 s and not one by one. A new coordinator repeats the rest, which then sends only changes.
The totals may lack the bytes of passes whose results were lost with a leader or a coordinator.

There is one way to stop a pass: it drops out of the orders. Pause, cancellation, adoption, a new coordinator and a drain that needs the uplink all use it.
There is one way to retry too: plan again, up to five times in a round. The plan is the dry run's, so it asks the same hosts the same questions.

Sharing an uplink by priority was rejected. Overlapping drains get the lowest of their caps, so a staging at 2 Gbps would have held an urgent drain to that.

## The drain's plan

Giving the planner the staged samples alone would keep the racks, but not the hosts: they are chosen afterwards, by load. Each guest would then fetch its pages from a neighbour's disk.
So staged guests are placed first, and the search runs only if others are left. They give way only if that finds more guests a place.

A drain used to wait half a second, and 5% of its unstaged length, for hosts to hash. For `domains` at 1 Gbps that is up to 5 s of the 17 that a staged drain may take.
The samples only serve to choose racks, so a drain whose guests are all staged does not wait. That gain was not measured alone.

"Still good" is asked of the destinations, and not worked out by the sources, which would not see a wiped disk.
The question has at most 16,384 samples. With 1,280 guests that is 12 for each, which is coarse for one guest, and within about 1% for all.

## Rolls

The uplinks are idle while the administrator's command runs, so the next rack is staged then.
Without `--return` its guests should go to racks that are done, and one of those is just being worked on. Staging anywhere else would pin guests to racks that they must leave again.
So only racks that are done take pages, and in a full fleet little is staged.

## The lab

`--stage` counts duplicates across both commands whatever gang the hosts log, so a drain that did not adopt its staging fails the audit.
Each command is held to its own cap, and the seconds that span the drain's start to the higher one.
