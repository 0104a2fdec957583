# A store that may lack decisions makes none

An independent review restored backups by the manual, and got guests that were rolled back, doubled, shut down and switched off.
[Marks](wrong-store.md) were the only guard. They failed where a write hid the store's age, and protected only the hosts that had later marks.

## No write may continue an old era

| option | verdict |
|---|---|
| Stop `gangway-control` too, says the manual | It rests on the operator |
| A read at the last seen revision inside each transaction, which etcd refuses if that lies in the future | Not tried. As we remember etcd 3.4, members that owe no reply drop a transaction's reads, so they would make the write |
| Compare the last key that was seen to be written | That key may have been deleted since, and a deletion leaves no key |
| **Each write also writes one empty key, on condition that this has reached the revision seen** | Chosen. It adds a key to each write, and a round trip after a write by another tool |

That condition cannot bind a control host that had seen no more than the backup, and the survivor whose database is the backup is such a host.
So a control host also begins an era before it writes to a store that was silent for 2 s. That is one write for each control host and outage.

## Who says that a store is restored

Hosts can say so only if they answer in time, and have later marks. The supervisors know it for certain, from the log that `snapshot restore` makes.
They now write that into the store, and only `store accept` ends it. The 8 s of probation cover the time until that write.
So every restore needs an acceptance, even one that lost nothing.

**A wrong guess.** The first version wrote that note as a plain key. With a backup that was one revision behind, the note itself reached the hosts' marks.
A control daemon took that revision for one that it had seen, missed the note, and let the source resume. The note now begins an era in the same transaction.

## What an acceptance ends

A verdict in a backup may have been invented after the restore, or overruled by `vm settle` in the lost store. So every move with an unsettled end is dropped, and every open drain, roll and staging is cancelled.
To pause them was the other option, but a paused drain invites `drains resume` for a rack that is in service again.

This must not follow from one stranger's dispute. It takes a restore, two of the cluster's hosts, or one while no other host follows the store.
Hosts that were off during an acceptance bring marks of the same loss, and end nothing a second time.

## What it costs

- A domain whose move ended rightly, while one end was off, now needs `vm settle` after a restore. Its drain's report lacks that move.
- After all control daemons have restarted, or the store was silent for over 10 s, a domain in its handover stays paused for up to 8 s more.
- A drain ends up to 8 s later if its coordinator has only just started.
- Two hosts that have been taken over can hold up all moves until an acceptance. Before, they could hold up restarts and "safe".
