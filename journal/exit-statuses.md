# An exit status comes from a fresh look at each guest

**The problem.** `vm move` and `uncordon --return` exited with 0 while a guest was elsewhere, in five ways that reviews found.
Each answer came from history: from the moves that had committed, and from where each guest was at the request.
Four functions had their own idea of "it is there" (`gone_guests`, two checks of a request, and the closer's `hosts_to_be_sure_of`). The command and the roll had two ideas of success.

**The design.**

- `control/safety/sightings.cc` asks the hosts, and says of each route's guest that it has arrived, runs elsewhere, has stopped, or is unknown. The request, the dry run, the closer, each later answer about one drain, and a roll all use it.
- `ledger/rules/outcome.cc` turns an answer into success or failure, for the command and for the roll.
- Success needs a fresh answer. A guest counts as arrived only if its host lists it now. A domain counts as stopped only after all live hosts have been asked, and none that may have it is silent.
- `result` is fixed as the drain ends, since its report must not change. `gone` is asked afresh, as "safe" is.

It costs one list and one roll call of each destination as the drain closes, and again for the answer. The fleet is asked only if a domain is missing.

| option | why not |
|---|---|
| Check all routes against the cached inventory as the drain closes | The cache lags by up to a few seconds, and a resumed wait would still answer from history |
| Let `result` change afterwards | `drains list` would call every old move incomplete once its guest had moved on |
| A new field, `done` | Programs that read `result` and `gone` would stay misled, and a new command would fail against an older coordinator in mid-upgrade |
| Ask afresh for `drains list` too | The web page polls it, and it may have 50,000 routes |
| Let an open return take up a guest that starts again | Routes would change under the orders that were signed for them. A repeat does the same with no new state |
| Look again at the guests of a drain that has emptied its places | What was asked for is the places. A host that fails days later would keep a script from switching an empty rack off |

## A restored store

A backup lacks later moves, so a return cannot know its guests.

| option | result |
|---|---|
| Take the guests from the backup's rosters | The coordinator overwrites those before the store is accepted, so it needs a new record. It still misses a guest that began after the backup |
| Refuse the return | The guests that are known would stay away too |
| **Move the known guests, and exit with 3** | Chosen. A route that names no guest stands for the others |

A backup that has the hosts as emptied, under a cordon that still holds, is trusted. If the backup has no cordon of the place at all, a return finds no drain and says so.

A drain after the restore may repeat one that was lost. So the first cordon of each host since the acceptance is in doubt too, however late it comes. An uncordon or a return after the acceptance ends that.

| option | result |
|---|---|
| Let each host's mark say whether it was cordoned | It would be exact. But it changes what every host stores, and the hosts that matter are off during the acceptance, so each would need a record of its own afterwards |
| Doubt only a place that its drain found empty | It misses a lost drain that was half done |
| Doubt only for some days | A guess from a clock, and maintenance can take longer |
| Doubt a roll's cordons too | The first roll after a restore would stop at every rack. So a roll is in doubt only about a rack from which it took no guest. It misses the guests of a lost drain that was half done |

## A wrong guess

We first kept a rack's drain for as long as any later drain of its hosts was kept. An existing test showed that such drains could then hold it without end.
Only the drains that began under the cordon are now dropped together, and a return needs one of those.
