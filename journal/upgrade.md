# The upgrade from protocols 5 and 6

## The problem

Those releases had a record of each running domain, and a note on its host. A hook refused to start a domain that had a note, unless the daemon had permitted it in that boot.
Protocol 7 has neither. But the notes cannot simply be deleted. A host that is off may have a definition, with autostart, of a domain that was restarted elsewhere. Only the old records say so, and that host may return a month later.

## The options

| option | needs | |
|---|---|---|
| Delete notes and records | nothing | It doubles that domain |
| Refuse to upgrade until every host is up and every domain runs | a check | A fleet of 1,280 hosts is never in that state |
| Freeze the old records in a table, which each host asks about | a table, a call, a second decision function, a second executor, and its own report of what stays guarded | The first plan. It was not built |
| **Turn each record into a verdict, and each note into a move file** | two converters | Chosen |

A note means what a move file means: do not start this until the ledger has said whose it is. A record or a leftover is that answer. So the code that ends a move does all the rest.
It starts a winner that missed its autostart, undefines a loser and keeps a copy, keeps a verdict for a host that is off, lists what is fenced, and obeys `vm settle`. That code is tested over all its inputs.
The upgrade adds no call and no state. Both sides work out the move's id from the host's name and the domain's first instance, which is all that a leftover's key has.

## What is in doubt

A domain gets no verdict if its record does not show one host. That is so if it was being booted elsewhere or deleted, if others were migrating it, or if the record is from a backup or unreadable. It then stays fenced, and is reported.
The case that matters is the boot: the old release wrote the leftover when it *ordered* the restart. To believe that leftover would undefine the only definition.

**An old move is refused.** To finish it, the new daemon would have to read the old hold, the holder's pipe, the links to images and the notes of arrival, all of which have changed.
The first control host to be upgraded exits instead, before it changes anything, and the other two finish the move. [A backup's move is dropped](bugs/old-backup-with-a-move-does-not-open.md).

**The coordinator converts nothing while an old control daemon answers.** Old hosts would take their domains up again through that one, under new first instances.

## What went wrong

- The first version took a leftover without a readable record for that of a domain which had been shut down elsewhere, and so undefined it. A test damaged a record by mistake, and showed that.
- A leftover may outlast its record, and then has neither a name nor a UUID. By reading, a host could have acknowledged that verdict as one for which it had no file, and left the file fenced. It now compares the ids.
- By reading, each domain of a host that was still to be upgraded would have logged an event `stranded`, and each settled note would have run `after_move`. Both are left out.

## The tests

`make test-upgrade` runs the real programs of `3253054` and `872b4a4a`, with one host confirmed off and one only silent. It saves what they stored, and `tests/e2e/test_upgrade.py` starts from those files, without git's history.
The conversion was run on 200 records, and not on a whole fleet's.
