# What a host's certificate is worth

**The problem.** Every call already checked the caller's role and rack. The question was what a host
with a *valid* certificate could still do. We read each handler as such a host would, and wrote a peer
in Python that shares no code with the daemon (`tests/e2e/peer.py`).

## What that found

| hole | found by | fix |
|---|---|---|
| Any host could `Confirm` any guest, and the reply held the id of its image's log: the only thing that `GetFrame` asks for. So any host could read any moved guest's memory | a test that expected `Confirm` to be refused. Reading the vault's handler had missed it, since its comment said that the ledger keeps the id secret | a caller that the record does not name gets it without the image and the definition |
| Any host can make itself its rack's lead, and the lead announces gangs. With an invented gang it could list and `Fetch` the pages of every guest in the rack | reading | before it serves pages a host asks the ledger whether that drain is moving guests into its rack |
| The same lead could use *any* running drain to order a neighbour's guest to itself | reading | the ledger opens a move only for a host that the drain is emptying |
| 30 MB of empty submessages parse to far more, before any handler can refuse them | reading | fields are counted before a large message is parsed |
| Limits were for each connection, and connections were not counted. The index, debts and logs grow with what a neighbour says | reading | `daemon_memory`, and a few small bounds |

Random messages of every type, sent to every daemon during a drain, crashed nothing at the first try.

## Choices

**`Confirm` stays open to all.** A former owner must be able to learn that its copy is no longer the
guest, and by then the record does not name it.

The first two fixes were not enough: see [vault-access.md](vault-access.md).

**Asking the ledger about a gang** costs one small call for each host and minute. Signing gangs at the
coordinator would cost none, but a signature cannot say that the drain has since closed. The check is on
`Fetch` alone, and waits if the store is away: a refusal there would make the asker claim the pages
again, and they would cross twice.

**One limit on the daemon's memory, not one on each structure.** A bound on the index would have to know
the size of the rack's other hosts, and one that was too low would stall honest drains. The process's own
resident size covers whatever we have not thought of. The price: while it is over the limit, honest hosts
may be hung up on too. With a limit of 64 MiB, three attacks of about a gigabyte each leave the peak under
256 MiB, and the drain then finishes.

**Not closed.** Within a rack that guests are entering, a host can read its neighbours' pages. A holder
could demand proof that the asker was offered the page, but the source knows only digests, which is just
what the attacker has. `docs/security.md` says so.

## Also

etcd cannot be told to accept only some certificates of an authority: 3.4's
`--client-cert-allowed-hostname` breaks its own JSON gateway. Our first certificates carried a reserved DNS
name for that flag. Control hosts now have an intermediate of their own instead.

Metrics were first written with prometheus-cpp. Debian's package depends on the civetweb server and on
libcurl, and we used only its text printer, which twenty lines replace. `promtool` checks them.

## One message stopped every control host

An independent review sent statistics with 98 nested unknown groups. The request was just within protobuf's limit of 100 levels.
The guest's record kept those fields one level deeper, so it no longer parsed. Every control host aborted on it, and again at each
restart. Our random messages had missed this, because they used only known fields.

There are now three defences. Unknown fields from peers are dropped. A record is parsed before it is written. And a record that
still cannot be read is set aside.

| for an unreadable record | why not |
|---|---|
| abort, as before | one record stops the cluster |
| treat it as absent | hosts would delete its image, and its host would be called safe |
| keep its last readable version in use | a restarted control host has none, and the controllers would act on what may be stale |
| parse as much as possible | that is a guess |
| **list it apart, and refuse every transaction that depends on it** | chosen |

Two readers act on absence without a transaction: the list of a host's images, and "safe to switch off". Both now ask whether an unreadable
record may name the host. Only a control host that saw the record go bad can rule that out.

`tests/fuzz/ledger.cc` follows calls through the real service, the cache and the coordinator's indexes. Writing it showed one more
fault. A host could write a tombstone under the id of another guest's open move. The outcome then replaced the tombstone, and the
coordinator took that for no news.

**Not closed.** Nothing limits how fast a host may write, so one that keeps calling can slow the store, or fill it with tombstones while a drain is open.

## What is promised now

*This section is history. The narrower promise was no fix, and both ways have since been closed, at a cost: see [the source's](bugs/source-reads-its-neighbours-pages.md)
and [the destination's](bugs/destination-is-given-other-tenants-pages.md).*

Three reviews each found another way for one host to read its neighbours' pages. A rack that shares pages cannot hide them all from
one of its hosts, so [the promise](../docs/security.md) is now only what follows from the structure: an isolated tenant's pages have
fingerprints of another key, and frames of their own. The third review found two ways.

**A destination read the guest's previous image. That way is closed.** It reported the new image lost, which left it the owner, and an owner
could read the image. Now an owner may read only an image that it wrote, or must restore. That gains less than we first thought: if the image's
whole rack is being drained, the image must leave it, and its owner is then given a replica.

**A source inside its own rack reads its neighbours' running guests. That is open.** It lists their fingerprints, and offers them beside one page of
its own guest. The image keeps those frames, and the host may later be given a replica.

| option | why not |
|---|---|
| a move inside a rack takes no page from other guests | It is one line, and closes this way. But the one source then sends every page itself, so each drain of a single host pays for it. In one such drain of `demo`, with four hosts in a rack, the source sent 118 MB of pages, and would have sent 313 |
| list a shard only to its server | a leader chooses the servers, and any host can be the leader |
| never give a replica to the image's source | in a small rack there is no other host, and the second replica is a promise |
| drop overwritten pages from an image's frames | a new mechanism, and a source can still test guesses by the checksums of blocks |

`tests/e2e/test_isolated_tenant.py` makes both attacks. The first takes all pages of an ordinary guest, and none of an isolated one.

## A domain's XML was root on the next host

A host writes its domains' XML, and the host that received or restarted a domain gave that to libvirt unread. So the second promise did not hold.

| option | why not |
|---|---|
| an administrator approves each definition | domains are to move without any setting up |
| trust the first definition that was taken up | a hostile host starts a new domain |
| check at the control hosts | only the destination knows what a path is there, and a move's XML never passes a control host |
| refuse a list of dangerous elements | libvirt adds some in each release, such as `<shim>` and `<pstore>` since 9.0 |
| **the destination accepts a list of harmless elements, and checks every path** | chosen: `guest/libvirt/access.cc` |

The source runs the same function, and publishes the result as needs. That only serves the dry run and placement: a host that lies there is
refused when its XML arrives. A definition that is refused after the handover leaves the domain running and transient, and is tried again until the domain stops.

`/var/lib/libvirt/images` is not allowed by default. If it is local, it holds the neighbours' disks, which a serial port of the type `file` truncates.
Nor are block devices: a host's own disk has a WWID just as a shared one has.

Two parsers read the XML, and must agree. libvirt joins text that a comment has cut in two, takes `x:path` for `path`, and does not
see an element that has a default namespace. So the check joins text too, refuses such attributes, and hands on only what it has printed itself.

**An independent review got past the first version twice**, with elements that were on the list. A channel named `../../../../images/neighbour.img`
made libvirt, as root, put a socket in the place of that file. A `fwcfg` entry with the text `,file=PATH` made QEMU open that file for the guest.
libvirt 9.0 escapes neither value. The check now refuses `../` and commas in every value but free text and lists of numbers.
It still accepts any attribute of a harmless element, so a third way of this kind is possible.

**Not closed.** A qcow2 image on shared storage can name a file of the destination as its backing file. Reading the header first would be a race with
whoever writes the storage. Ending the chain in the XML would change the definition, and does not stop QEMU from opening a data file.
[security.md](../docs/security.md#a-domain-from-a-hostile-host) lists the rest. No real network file system was tried: the test of that default forges the table of mounts.

With the check taken out, each of the three attacks of `tests/e2e/test_hostile_domains.py` destroyed a file of the victim. Defining a domain is
enough for that, since libvirt runs its emulator to learn what it can do.
