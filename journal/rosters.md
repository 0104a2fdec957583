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

**When a domain stops being down.** It runs anywhere; or it was seen defined and is then undefined; or an administrator runs `vm forget`.
A host that returns without the definition does not end it, since that host may have lost its disk.

**A domain that its user stops** leaves the roster, and so does one whose QEMU crashes on a live host. Gangway cannot tell those two apart, and owns neither.

**What was wrong at first.** A store from a backup has old rosters. A silent host's roster then named a domain that had long run elsewhere. Once its user had stopped it, the host's reboot would have listed it as down.
A domain that is seen running elsewhere now leaves the roster of a host that has given no list.
