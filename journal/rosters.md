# Remembering which domains a host ran

**The problem.** libvirt is the only truth about a domain that is not moving, and a dead host's libvirt says nothing. The coordinator's copy of the inventory goes with the host's boot and with the term.
So after `host confirm-off`, which fencing runs by itself, the host's domains left every list, and the alert for the host cleared. A drain stored rosters of its own sources for this reason, but only while it was open.

Only the last option was built. The others' figures are worked out for 1,280 hosts with 20 domains each.

| option | cost | why not |
|---|---|---|
| Keep the last list in memory after `confirm-off` | none | A new coordinator has never seen it |
| Store the names at `confirm-off` | one write | Likewise, if the coordinator has changed since the host fell silent. A reboot has no such command |
| One record for each domain | 25,600 keys that every control host watches, and a write in each move | Only moving domains have records, and that keeps the store small |
| Store whole inventories | 28 MB | See [inventory.md](inventory.md) |
| **One roster for each host: name, UUID, memory and labels** | about 2 MB in all | chosen. It replaces the drains' rosters |

**A drain writes no roster.** Two more writes for each move would use up the room that a low cap leaves for the store. A move's record already says where its domain is.
So a roster has the revision up to which it is complete, and a new coordinator applies the later moves. The rosters are written once the drain has ended, long before its moves are removed.
All writes are paced by the same figure as moves, and each host has a limit of its own.

**When a domain stops being down.** It runs anywhere; or the host that lost it has it defined, and then undefines it; or an administrator runs `vm forget`.
A host that returns without the definition does not end it, since that host may have lost its disk.

**A domain that its user stops** leaves the roster, and so does one whose QEMU crashes on a live host. Gangway cannot tell those two apart, and owns neither.

**What was wrong at first.** A store from a backup has old rosters. A silent host's roster then named a domain that had long run elsewhere. Once its user had stopped it, the host's reboot would have listed it as down.
A domain that is seen running elsewhere now leaves the roster of a host that has given no list.

## After a restore or an upgrade

That first repair was too narrow. A review found three more bugs with one cause: a roster from before a gap in the store's history was taken for the present, or thrown away.
A running domain [was called down](bugs/restored-roster-calls-a-running-domain-down.md), a reinstalled host [was shut out](bugs/restore-shuts-out-a-reinstalled-host.md), and an upgrade [lost a drain's losses](bugs/upgrade-makes-a-drain-forget-a-lost-domain.md).

| option | why not |
|---|---|
| Erase the rosters at `store accept` | A domain that went down with the store's hosts would be in no list |
| Call every lost domain unknown while any host is silent | In a rack that has lost power, no domain would be down until the last host is confirmed off |
| Date a loss by its roster, and compare that with the acceptance | It needs no flag. But a drain goes by that date too, and would not name a host's domains if that is confirmed off during the drain |
| Convert protocol 8's rosters once, and erase them | An old coordinator that is elected in mid-upgrade erases the new ones, and needs the old |
| **Mark each entry from before the gap as outdated, and add the entry that stands for all unlisted domains** | chosen |

A host's next list replaces its outdated entries. An outdated loss is `unknown` until every host has given a list since the gap, or is confirmed off. Then it is `stopped`, and its text claims only what is known.
A roster's revision shows that it is outdated, so the acceptance writes none, and the mark is stored only if the roster is written for another reason.

**The cost.** A domain that was stopped or deleted in the gap, and whose old host has rebooted, is listed until `vm forget`. A drain that begins before such a host has registered again exits with 3.
