# What a hostile host can still do, against what is promised

Two things are promised of a host that has been taken over. It learns only the pages that its work needs. And it cannot stop the control plane, or harm a guest, replica or record of another host.
Each known power was held against those.

| it can | verdict |
|---|---|
| stall a drain as leader | [Partly fixed](bugs/host-stalls-its-own-racks-drain.md). No software of a host can keep it from sending past the cap |
| test a guessed page | [Partly fixed](bugs/host-tests-a-guessed-page.md). Still open for isolated guests that move |
| attract guests and replicas by claiming room, and spoil those that it receives | It breaks neither: those guests are then its work, and on it. No fix exists, since a hostile host with real room answers as an honest one does |
| take another host over through a qcow2 header or a link on storage that both write | It breaks the second. No fix exists in Gangway: the header can change after any check, and libvirt reads it at the next start, with no move |
| give its domain any bridge or secret of its new host | It breaks no promise of the lists of XML. A real domain has the same XML, and only its host knows which it had |
| give its domain a disk in a shared directory | A disk of a domain at the destination is refused. Any other there it must have shown that it can write anyway |
| replace a stopped domain, with `replace-definitions` | That setting asks for just this. A definition that a domain has left behind differs in nothing from the victim |
| empty a neighbour's list of domains, as leader | It broke the second. [Fixed](bugs/leader-forges-a-neighbours-list.md), as is [a namesake's way](bugs/namesake-hides-a-domain-from-its-drain.md) |
| hide its own domain, or list another's | The first harms only a guest that it could kill. The second gives a false report. No fix exists: only a host knows what it runs |
| report a false broken promise, as a source | Pauses read more, within their limit. No fix exists: [only the source has the memory](bugs/any-host-forces-full-reads.md), and to doubt a true report corrupts guests |
| end the wait for missing hosts after `store accept`, with a second such host | No fix exists. The store that could check their marks is lost, so two liars look like two honest hosts that saw more |
| fill a neighbour's vault with five times its offers, or half of the free space in each drain | That is its documented share. No stored replica is lost, and moves go elsewhere. [Two tighter bounds](bugs/host-fills-its-neighbours-vaults.md) refused honest logs |
| overwrite a frame that cannot be read | It broke the second. [Fixed](bugs/unreadable-frame-is-overwritten.md) |
| give a wrong frame for a damaged one | The disk has harmed that replica, and the host could as well withhold its own. A restore refuses the image |
| flood old events out | Only hosts' events. The 10,000 of administrators and the coordinator are kept apart |
| falsify its own moves' figures | No fix exists: it is their only witness |
| learn whether a host has a file, or pause an uplink for a second | Neither is a page or a harm, and both keep to documented limits |
| make tickets with a neighbour | A ticket opens no page without that page's proof |

Others than a host:

| who | verdict |
|---|---|
| a revoked control host | [Fixed](store-revocation.md) |
| a torn `issued.txt`, or a list that failed to load | Fixed: [one](bugs/half-a-line-hides-certificates.md), [the other](bugs/failed-revocation-list-is-not-read-again.md). Whoever can write the unsigned list can write `ca.pem` beside it |
| a thief of a disk | The promise is of pages, and no page is there in the clear. Definitions, variables and TPM state are libvirt's plain files. With the host's key, a thief is that host until it is revoked |
| a tenant that times its move | No fix exists while pages cross at most once, since one that does not cross takes no time. Isolation is the promised remedy |

The other leads of the review of the guards:

- A link in place of a running domain's variables: those reads are guarded now.
- A moved definition's chain of backing files is not made to end. A stopped domain's XML has no chain, and libvirt reads the headers at its next start, so this is the case of shared storage above.
- A `vhostuser` interface's target makes no device. Its socket is checked.
- A drain said that a host runs a fenced domain "which the ledger does not manage". That was not tried. It only withholds "safe".
