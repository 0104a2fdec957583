# One index of the running guests for all open drains

**The problem.** A destination lends the pages of its running guests, so that those need not cross at all. For that it has two tables: where each of its own pages is, and its shards of which host has which.
Both go by fingerprint, and each gang had its own key. So each open drain, `vm move` or staging [cost about 2% of the guests' memory](bugs/ten-drains-push-a-host-out-of-its-rack.md), however little it moved.

| option | outcome |
|---|---|
| charge each gang to a budget, and queue the next | Not built. A full host has room for about four, and an idle staging would hold its place for days |
| the same, but the next gang goes without those tables | Not built. What crosses would depend on who came first |
| smaller tables: 4 bytes for each page, checked against its digest | Not built. With the shards it is about 10 bytes a page, so about 20 gangs would fit, and each would still build its own |
| key the tables by digest, and keep a key for each gang | Not possible: a short keyed fingerprint cannot be turned back into a digest. With some unkeyed bits it could, but neighbours would learn those, and staged logs would need new names |
| **gangs that are open together have one key, and share the tables** | Chosen |

**How it works.** The coordinator gives a new gang the key of those that are open, in the transaction that opens it. Its fingerprints are as long as theirs, or longer if it needs that.
Hosts keep one pair of tables for each key and length (`dedup/shared_residents.h`). A rack with over about 150 GiB of guests always has eight bytes, and so one pair.
What a gang itself brings, and its claims, stay in tables of its own. Those come first at an index server, so a page still crosses once in each drain, and no drain's count of resends depends on another.

A staging can be open for a month, so each new gang refreshes the shared tables. That is done in place: a round overwrites the entries that it finds, and then erases the others.
Open drains miss no page meanwhile, and there is never a second copy. Gangs that start during a round share the next.
Each round leaves out the guests that are isolated by then. An isolated tenant's own key still comes from each drain's own secret.

The tables only save traffic. So they take no new entries once the daemon has three quarters of its `daemon_memory`, and a host says so in its log if its own pages are left out.
That also covers a small host in a rack of large ones, which gets as many shards as they do.

| a host with 8 GiB of distinct pages; its daemon may have 1,664 MiB | before | after |
|---|---|---|
| at rest, MiB | 125 | 118 |
| ten drains at once, MiB | over 1,700; it left its rack | 340 |
| one staging, and a hundred, MiB (with a neighbour that has half the shards) | 281; 1,988, at which the test stopped | 245, 283 |
| a drain of one tiny domain, which is mostly the building of the tables, s: medians of five, in three alternating runs | 0.97, 1.14, 1.10 | 0.96, 1.14, 1.09 |

The first two rows before are from the review, at b2a3326a. The others are of 02add74b.

**What it costs.**

- Fingerprints used to have a new key in each drain. Now the key lasts while any drain or staging is open. No guest ever sees it, and a host that is told it for one drain would be told the next one's too. But such a host can now see that a page which it saw listed in one drain is still there in another.
- A search of a host's pages, and a claim, each look in two tables.
- The rack's shards of running guests are filled once every host has answered for the gang, which is one more round trip.
- A gang that an older release opened keeps its own key, and so its own tables, until it ends.
