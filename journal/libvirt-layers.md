# The layers of `src/libvirt/`

**The problem.** The code for libvirt was one folder of 11,026 lines inside `guest/`, with eight dependencies that ran back up between its parts. Hold, holder, keeper, kept, latch, shield and guard
were seven different things. An instance's notes were in `run_dir`, and four of them had copies or stand-ins beside libvirt's state, in case `run_dir` was emptied.

## The layers

Each uses only those above it, and `inventory` and `migration` do not use each other. `tools/check-layers` enforces that, and also that no files use each other in a circle.

| layer | has |
|---|---|
| `connection` | calls that end in time, events, XML, and libvirt's status files |
| `qemu` | what reaches past libvirt: RAM blocks, the migration stream, the throttle |
| `storage` | which files a domain has, and whether two hosts have the same |
| `checks` | what a host must have and allow, and what keeps a domain from moving |
| `inventory` | lists, descriptions and definitions |
| `migration` | both ends of a move |
| `host` | the `DomainHost` that the daemon is given, and the hook |

Four layers would have left the circles inside them. The checks and the migration both need storage and QEMU's internals, and nearly every file needed the XML parser, which was part of the description.

## The names

| was | is | it |
|---|---|---|
| hold | `Hold` | notes that a pause is Gangway's |
| holder | `JobAnchor` | keeps a job's socket open if the daemon dies |
| keeper | `IdleJob` | begins a job that only keeps others out |
| latch | `ResumeLatch` | makes QEMU refuse to resume |
| shield | `ReadOnlyMounts` | keeps libvirt from changing the owners of a spare copy's files |
| owners | `OwnerLock` | does the same with a lock |
| own images | `ImageLinks` | gives each image a second name |
| kept | `definitions.h` | |
| guard | `start_hook.h` | |

## One place for an instance's notes

They are all in `/run/libvirt/gangway/INSTANCE/`, so they last as long as libvirt's own state. The copies went, with the code that restored from them and the search of the mount table for forgotten mounts.
The price is that one loss is no longer covered: if somebody empties that folder in a move, only the latch still shows that a pause is Gangway's.
