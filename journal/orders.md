# How many orders a rack is given

**Problem.** The coordinator lists a few moves for each source rack, and that rack's lead decides how
many to run by watching its own uplink. That fails when several racks send into fewer. On
`scenarios/funnel.toml` (five uneven racks into two) every lead saw an uplink with room and started more:
40 moves ran at once, and on an overloaded machine 18 attempts aborted. The sources also got equal shares, so the smallest
finished after 18 s and the largest was left to finish on its one uplink.

**Options.** Only the coordinator knows what each source has left, so the limit is there.

| | drain | aborts | p99 pause | sources finished between |
|---|---|---|---|---|
| leads alone decide | 31.0 s | 3 | 279 ms | 18.5 and 30.4 s |
| six moves for each destination, shared in proportion to what is left | 29.1 s | 0 | 108 ms | 28.7 and 29.0 s |

One run each, one after the other, on a machine with a load average of about 100. The floor is 25.1 s.
The second is what ships; it applies only while the sources' caps add up to more than the destinations'.

**What failed.** When the machine was busier still, those twelve moves no longer filled the
destinations. So a version was tried that allowed 30% more moves for each second in which they were under
93% full. Run side by side with the fixed limit, twice, at load averages of 240 and 340:

| | drain | aborts |
|---|---|---|
| fixed | 41.6 s, 42.4 s | 4, 8 |
| widening | 44.8 s, 48.5 s | 37, 57 |

Processors were short, not moves, and more moves only made the pauses overrun. It was dropped. It has
not been tried where the limit is latency and processors are idle, which is where it might help.

## Planning while orders are given

A plan of 5,120 guests takes 0.7 s, and orders go on meanwhile from the old one. They take room that the
new plan counted on. At first a guest whose place was taken caused another plan, which had the same
race: in the second half of a drain of eight racks the coordinator planned without pause, 21 times in
all. Now such a guest waits until there is nothing else to order, which about halved the plans.

## Taking office

The first coordinator to take over 256,000 guests lost the office again within three seconds. It looked
at every guest at once, on the thread that also beats the election's pulse. Its successor planned before
the racks had answered. The failover took 7.0 s. Now guests are examined 1,000 at a step, those of lost
hosts first, and planning waits until racks have stopped answering for the first time: 2.8 to 3.0 s.
