# Rolls, chosen moves and lost guests

## The problem

Tried as an operator would, release 872b4a4a needed 47 commands and 24 moves to patch four racks with 12 guests, where 15 moves are enough. Drains avoided the rack
that had just been patched, since an empty rack has no pages to share. A shell loop around `drain` missed an exit status, and switched five guests off.

## Who drives a roll

The commands must run on the administrator's machine, and the state must outlast that machine and the coordinator. Only the last of these was built.

| design | why not, or why |
|---|---|
| The client decides, and stores notes | Each client of the API must get the safety rules right again, and two clients can both act |
| A controller in the coordinator advances it | After Ctrl-C it would drain the next rack, with nobody to run the command |
| **The coordinator decides, but only when the client asks** | One request takes all steps that are possible, each by compare-and-swap. A new coordinator has nothing to recover |

What the design had to get right:

- **A command's end may be unknown.** The step RUNNING is stored before the reply that allows the command. A new client that finds it is refused until the administrator says `--ran` or `--rerun`.
  The refusal changes nothing, so a first client that is still alive goes on.
- **The store can be slow between "safe" and the command.** So the rack is judged again after that write, and in each repeat of a lost reply. From the write on, it cannot be uncordoned.
- **A host counts as live for seconds after its power is cut.** So each host and its libvirt are asked anew. A command that only orders a reboot can still end before anything happens.
  Only a new boot id excludes that, but demanding one would stop every roll that reboots nothing. Hence `--reboots`, which [has since become the default](evidence-that-maintenance-is-over.md).
- **Racks start in sets, not in a sliding window.** With `--return`, a rack that started early would take along the guests that another had parked there, and then bring them back to the wrong rack.

## Moves

Racks that are done take all that fits, and the usual search runs within them. A weight in the search's score would be the wrong tool: a second move costs all of a guest's bytes, and sharing saves only some.

One run each. The first two have 12 Linux domains in four racks of three hosts, with libvirt 11.3, and the power cut for each rack. The lab's audit passed.

| roll | moves | least | 872b4a4a, by hand |
|---|---|---|---|
| four racks | 15 | 15 | 24 |
| the same with `--return`; all 12 ended at home, with autostart | 24 | 24 | 36 |
| 40 simulated racks of two hosts, 90% full, two at once; 720 guests of one size (`RollTest`) | 756 | 756 | |

`bench/control_plane/commands.py` times the commands with 25,600 simulated domains. The slowest of three runs: `vm list` 0.74 s, with a filter 0.12 s, `vm show` 0.10 s,
and the dry runs of `vm move` 0.05 s, of a return 0.13 s, and of a roll of 40 racks 0.66 s.

A later run timed 27 commands, with the whole cluster on two cores of a machine at a load of about 370. All answered within 1 s, or 1.7 s if they plan, but for two kinds.
The unfiltered `vm list` took 0.7 to 1.1 s, and up to 1.6 s with `--json`. **`gangway doctor` with no place took 21, 24 and 53 s, against an aim of 5 s**; another lab started during the last.
It makes one dry run for each of the 40 racks. For one rack it took at most 1.2 s.

## Chosen moves

`vm move` and `uncordon --return` are drains whose record has a sorted list of routes. A trial had one such route already, and now uses the list. A return goes by all drains
since the cordon, because the last drain is often a repeat that moved nothing. A drain and a route for the same guest refuse each other, since neither would know of the other's order.

## Guests that go down

A host's inventory goes with its boot, so a dead host looked drained. Remembering its domains in memory is not enough: a new coordinator never hears from a silent host.
The drain's own record is read for every move that opens, and is too busy for 1,280 names. So each drained host gets a small record, written once, and again only when a domain
starts or stops there. It names guests, and is never a reason to start one.

## Leftovers

A group's `--shut-down` acts only when nothing else keeps the places from being empty, so that no guest goes down in vain.

Shut-off domains have [a move of their own](shut-off-domains.md).
