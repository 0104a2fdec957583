# Recovery without guesses

## The problem

In `67402373` the handover held, and what followed a lost host did not. Independent reviews and three seeds of the simulator showed over twenty bugs with three causes.

- A cached list decided a verdict, dropped an autostart, or let a domain start. Seven files each worked out who else had a domain.
- `vm settle` was a script, whose verdict came before its definition.
- A search for overlays stood in for knowing a domain's disks. It could not be complete, and a guest could steer it.

## What was chosen

- **A list may make Gangway wait, and never act.** `survey.h` asks hosts anew, and `holders.h` reads their answers.
- **A keeper that must wait says so in its verdict.** That is a promise to keep its move file, so `vm settle` may overrule it even while it answers. The coordinator ends the wait for one boot.
- **`vm settle` writes an award.** The keeper first tries it without effect. It then carries it out behind a move file, so a repeat never meets a domain that has run meanwhile.
- **The administrator names every writable disk.**

## What was rejected

| option | why not |
|---|---|
| Every rebooted keeper waits for all hosts | Some of a fleet are always silent, so every loss of power in a move would need an administrator. It was [adopted later](bugs/rebooted-host-starts-a-copy-beside-a-silent-host.md) all the same |
| Only a keeper that was confirmed off asks | It would start a domain that an answering host runs |
| A host that runs the domain wins by itself | One host's word would undefine another's domain |
| Keep the search, only to suggest files | People paste suggestions, so the guest would still choose |
| Put the saved XML into the award | Verdicts are shown to viewers, and XML may have passwords |
| The keeper defines without a move file | After a crash it could not tell its own half-made definition from one that had since been used |

## What it costs

- A returned domain with a writable disk stays down until an administrator has run one command. Before, `virsh start` was enough.
- A host that was confirmed off starts its domain only when no other host is silent, is off, or has a definition of it.
- Any host that has rebooted in a move starts its domain a second or two later, and needs a coordinator for it.
- A domain that others had migrated on from a lost destination needs `vm settle` too.
- `vm settle` fetches the list of every host. `--all` does that once.
- A destination syncs its move file twice, before the pause.
- After a change of coordinator, a group with `--separate-racks` enters no rack that has a host whose list is unknown.
