# Stored holds

## The problem

Since 0.2.0, 54 bugs were in rolls, cordons and returns. A place listed the names for which it was cordoned, and one name, `(a roll)`, stood for all rolls.
Whose roll that was, whether its owner had been told "safe", and whether a reboot was due, were worked out again from every roll's record, its revision and its start.
The last two bugs show the pattern. [A second try](bugs/second-try-of-a-roll-is-taken-with-its-cordon.md) hid that the first had called the rack safe, and [an unreadable roll](bugs/unreadable-roll-frees-its-rack.md) hid its whole hold.

## The decision

A place's record lists its holds: `{id, owner, roll, state, boots, reason}`. `ledger::apply(place, event)` returns the new record or a named refusal, and nothing else makes one.
A roll moves its hold in the transaction that stores its step. So an uncordon, `vm settle`, the store's quorum and a host that asks whether domains may start each read one record, and no roll.

- "Was told safe" is a state that only a release ends. A second try, or a new roll of the same owner, keeps it.
- A release lifts no hold with a higher id than it saw on arrival. It used to be refused if anybody had cordoned the place since.
- A hold outlasts its roll's record. So `rolls cancel --ended` also works for a roll whose unreadable record was deleted, which used to free its rack at once.

| option | why not |
|---|---|
| Keep a rack's boots only in its hold | A stopped roll's rack may be uncordoned. A repeat must then still know the boots from before its command. And the API shows them. So the roll keeps a copy, which counts only while it has no hold |
| Let a roll store its holds' ids | A hold gets a new id whenever it is taken again. The roll's own id finds it |
| Let a repeated `cordon` always take its hold again | Tried. The coordinator would need no count of waiting uncordons. But the repeat then fails while that record cannot be written, which two tests of late writes showed |
| Convert old records as they are read | No coordinator would have to run first. But every reader would depend on all rolls for as long as an old cordon lasts |
| Convert only once all control hosts are upgraded | One dead control host would stop every drain. The price was that an old coordinator saw converted cordons as anybody's, [until their names were kept](bugs/old-coordinator-lifts-converted-cordons.md) |

## Request ids

A repeat was recognised in four ways: by a drain's id, by an event, by a retired id, and by a roll's list of former runners. `vm forget` had none.
Now a request stores `requests/ID` in its own transaction, with a digest of what it named, and `RequestId` reads that. An unreadable record holds up only its own repeat.

A record is removed when the drain that it started is retired, since that drain's id then refuses the repeat. The others stay, as retired ids do: those of joins, rolls, prunes and `vm forget`.

## What was not changed

- **A guest's home is still worked out from the kept moves.** To store it under the hold, every handover would write one more record. `--return` also works after the last hold has gone,
  and the conversion would need today's `trails()`, so little code could go. `cordoned_after` and `reopened_after` stay for it.
- **A second spelling of a rack is not refused.** [rack-identity.md](rack-identity.md) says why.

**A wrong guess:** that `control/` would lose 400 lines. It gained about 220: 165 for the conversion, and the rest for the four fixes that came with this. Most of the hoped-for saving was in the homes.
