# Strict tables

**The problem.** `Table::all()` left out the records that cannot be parsed. [One search](missing-answers.md) had fixed each caller that acted on absence. But the rolls came later, their code called `all()` as all other code did, and
[a damaged roll freed its rack](bugs/unreadable-roll-frees-its-rack.md). The easy call was the unsafe one.

**The decision.** `all()` and `at()` throw. `readable()` says what it does. `require_readable_if()` lies between them: it throws only if the last readable version of the record, or the lack of one, leaves open that it matters.

Making every decision call `all()` was rejected, on reading. One damaged record of an old roll would then stop every uncordon, every `vm settle` and, through the store's quorum, many drains.

All uses, about 190, were read again. Most are lists, work on each record by itself, or already look at `unreadable()`. These changed:

| unreadable | what now waits | what does not |
|---|---|---|
| a roll | lifting a roll's cordon that may be its own, and giving that rack a domain; a return there; new rolls, as before; `store accept` after a loss | all else, also another open roll, if the record's last version shows that they share no rack |
| a drain | a return that its moves concern; the uncordon of its places, if it was seen open; `store accept` after a loss, unless it was seen finished | other returns and uncordons. An unreadable drain calls nothing safe |
| either | the removal of old drains, and of that drain's events | the removal of trials and other events |
| a place | "safe" for it; `vm settle` and definitions there; its machine's control host counts as gone | other places |
| a move | Nova's record of that instance; a `vm move` of a guest that no host lists | other guests, if its last version is known |
| a migration of Nova's | that migration, which used to pass for ended | the others |
| a host, or a guest that may be restarting | `store accept` after a loss | |
| the broken promise | nothing; a plan expects pauses that read all memory | |

**Left as it was.** An unreadable event is left out. So the repeat of a request that had only joined a drain is not recognised, and joins or starts one again. Refusing would let one damaged event of thousands stop every drain.
