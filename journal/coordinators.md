# A coordinator that is late, stale or cut off

Five gaps that `docs/guarantees.md` had listed as limits, or had not mentioned. Each has a test that
failed before its fix. The simulator's new checks failed 395 of seeds 1 to 3,000 on the old code: 199 for
a stale answer, one for a refusal after faults, and the rest for want of progress.

## Late orders

A new coordinator did not know its predecessor's orders, and only told every rack of the gang for two
seconds in case one opened. Tombstones cannot help, since it does not know the ids. Leads cannot either:
the order may be at its source already. So an order carries its term, and the transaction that opens a
move compares it with the coordinator's record.

That was not enough. A rack hears of a cordon late, so a move could commit with a cordoned host as its
mirror. A host's drain used to wait for every move that was open when the rack's lead acknowledged the
cordon; a new lead that heard from an old coordinator would have forgotten it again. Now the commit itself
reads the cordons of the hosts that it names, and aborts the move if there is one, and the waiting is gone.
The coordinator's own writes can also arrive late, within its term, so they expect the same records. A new
lead is told the coordinator's term as it takes office.

The simulator now checks a group's rules and the emptiness of drained racks at every write. Neither check
failed in 3,000 seeds of the old code, so the evidence for this part is the unit tests, which hold an order
back on purpose.

## Stale answers

In seed 84934 at 067b451 a coordinator wrote a drain, was cut off, and answered 1.8 s later that it was
running, after its successor had finished it. We had thought that only the simulator could see this, as the
API asks the store before a read. But that call was not a read; nor was a pause, cordon or cap that an old
replica showed as already done, which was acknowledged without a word to the store. Now every such call
confirms the term first, and again before it tells of a drain. The simulator asks every control host that
thinks it leads, about twice a second, and compares the answer with the store's history.

## A coordinator without racks

It could resign when no lead answers. But it cannot tell a lost route from racks that are off, which is how
every drain ends, and each election loses what only memory held, such as an administrator's word that a
host is off. Instead it writes down which leads are silent, and another control host takes over if it
reaches more, twice, five seconds apart. A host that reaches other racks, but no more of them, does not.

## Refusing

Five overruns refused a guest, and with the back-off those could all fall within a second or two of one
fault. They now only earn it trials alone (`drain/leaver.h`). A drain in which no guest overran five times
runs as before. The price is that a guest that cannot be moved is refused after 40 s at the least, and many
such guests are tried one at a time. The rests of 2, 8 and 30 s are a judgement, not a measurement.

With groups in the simulator, 1 seed of 22,000 (86108 at 6acda8f) found another refusal without evidence.
A guest was given the only place for its group and was then restored elsewhere; the drain closed on the old
plan, which had no place for its partner. A guest is now left out only by a plan that has seen the last
change to any of the others.

## Copies astray

The documents said that a lost copy might be made in another rack. It never was: that happened only to
empty a drained host, silently and for good. The image now names its rack, and the copy is reported and
brought back. Its pages are not compared with what the other rack has received, so if some had crossed
there before, they are not known as resends: see [resends.md](resends.md#copies-astray).

## Safe for the store

An independent review drained the rack of one member of the store, switched it off, and drained the next. It was told
"safe", and the store lost its majority. The only guard ran at the request, and counted only open drains.

The guard is now part of "safe" itself (`control/fleet/store_quorum.h`), and the request and the dry run ask the same question.

- *Which members were drained earlier?* Finished drains are [forgotten](collected-records.md), so the answer comes from the
  cordons: a host that is cordoned and empty may be switched off at any moment.
- *Which are down?* A poll in the background would give an answer that is seconds old, just when a member has been switched
  off. So each answer asks the members, which takes a second if one is silent. Drains without a member ask nothing.
- A drain that ends while a member is down stores only that it emptied its places. So it becomes safe when that member is back.

The guard also missed a member that had a loopback address and the name of a host, if its whole rack was drained.

## A command changes only what it names

`group set db --max-pause 2s` erased the group's other rules, because the command sent a whole record. Reading the record
in the client and writing it back would lose one of two concurrent changes. So the coordinator now merges, in the
transaction. `PUT` still replaces the whole record, for tools that declare all of it.

Every other request was searched for a missing field that means something. Two were found: `POST /v1/cordons` without `cordoned`
uncordoned, and `POST /v1/images/prune` with an empty list of guests, or a negative age, deleted every image. All three are now refused.
