# Steps of a migration that come late

**The problem.** A message waits in a dead host's queue for up to half an hour. Nova then carries it out, whatever has happened since. A review showed an old completion that took a running guest's port, and an old preparation that spoiled a volume's mapping. An old rollback deletes a folder.
[The gate](nova-gate.md) had a different guess for each of four steps, and none for the other five.

**The rule.** A step acts only if its migration is the instance's latest, names this host, and has a status in which that step is due (`steps.py`). Nova's own migrations pass the same check.

## Which migration does a message belong to?

The preparation, the completion and two of the undoings name none.

| option | why not, or why |
|---|---|
| Require any open migration that names this host | A retry to the same host is such a migration. It remains the rule for a source without the driver |
| Match the request's id with the instance's actions | Nothing but their times links an action to a migration, and a restarted source has a new id |
| Add an argument | A destination with an older driver, or with none, refuses the call |
| **The source writes the migration into the context's `resource_uuid`** | Every message carries it, and only Nova's log reads it. Chosen |

The API's order to force a completion still names none. It needs an open migration from this host, and Gangway's moves refuse it anyway.

## Where "latest and open" was too strict

- An administrator can reset an instance in mid-move, and order a second migration. That one is refused, and must not stop the first one's completion.
- A source that stops waiting for the completion marks the migration `completed`, and Nova's resource tracker can mark a running one `error`. In Nova's own migration only the queued message then moves the record. So it acts while the instance is still `migrating` on its source.
- With local disks, Nova leaves the destination's port binding to the rollback's message. If that is dropped, the binding blocks each later migration to that host. So the source deletes it first, as it does on shared storage.
- `nova-manage` sends `remove_volume_connection` too, outside any migration.

We thought of letting an old rollback clean up if all later migrations went elsewhere. But it disconnects volumes by the mapping that the database has now, which is another host's.

## Who may delete a folder

| path | needs |
|---|---|
| the rollback of Nova's own migration | the rule above, once more after Neutron has answered. No note, claim or file of Gangway's. `gangwayd`'s word that neither this host nor the ledger has a move |
| the end of Gangway's move, and the sweep | `gangwayd`'s word that this host has settled. They delete no disk |
| a source that returns after an evacuation, or Nova's own completion | the same word, if Gangway has a note, a claim or a file there. Disks that a move has brought stay |
| the sweep after a failed migration of Nova's own | a note that this migration has made the folder, and both words of `gangwayd`. The instance and its domain are elsewhere |
| the instance's deletion | nothing |

The first fix simply left the folder when it ignored a rollback. A review showed that an evacuation to that host would boot the half-copied disks, and that Gangway could never move the instance there. Hence the note, which also covers a rollback that is never sent.

The first draft asked `gangwayd` in the third row always. Nova's own migrations would then leave their old disks on the source whenever `gangwayd` is down. They could not return there, and an evacuation would take those disks for shared storage. That deletion follows no message, and the guest has just left those disks.
