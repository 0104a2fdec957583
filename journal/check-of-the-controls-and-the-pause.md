# An independent check of the controls and the pause

The check covered the changes since `6efbecd5`, apart from local disks: the operators' controls, the shorter pause, the return of a guest whose new QEMU crashes unused,
joined offers, the wait for a silence, and the room for stuck calls. Its author wrote none of them. It was short, and had three cores. Unless a line says otherwise, the programs were those of `181a97f6`.

**No guest was corrupted, doubled or lost, and the cap held.**

## What it found

| find | how | state |
|---|---|---|
| A rack of 40 hosts with names of 33 characters overflowed the record of grants, since calls put each host into it twice. Each change of leader then left half of the cap unused for 65 s | reading, then a unit test that passed with names of 17 characters | fixed in `4e059772` |
| [A repeated roll lost its `--max-slowdown`](bugs/repeated-roll-loses-its-limit-on-slowdown.md) | reading | fixed |
| [A space after a comma hid a name](bugs/space-after-a-comma-hides-a-name.md) | typing | fixed |
| The checker objected to every domain that went down with its host | the first record | fixed: see below |
| An emulated guest was paused for 10.4 s with no fault, under a limit of 2 s | the second record | see below |
| If `--to` names a cordoned host, the refusal speaks of "no permitted rack", and not of that host | typing | left |

The reading saw that Finish no longer waited for libvirtd's answer, and wrongly took that to be safe. `e3f9a726` brings the wait back.

## The records

| record | load | verdict |
|---|---|---|
| `promises record domains 4101`, five rounds, on libvirt 11.3 | 10,933 requests, 15 drains, 46 faults, 93 commits | three objections, all the checker's own |
| `check run 4102 --kind leaders --rounds 4` | 74 guests, 6 drains, 21 faults, 90 commits | the cap held; one objection |
| at `4cbddbb7`: `promises record domains 4103`, three rounds, on libvirt 11.3 | 3,058 requests, 9 drains, 27 faults, 54 commits | no objection, with the mended rules |
| at `258e3864`: `check run 4104 --kind leaders --rounds 2` | 35 guests, 3 drains, 10 faults, 44 commits | no objection |
| at `258e3864`: `promises record upset-domains 4105`, with reset connections and bad links, on libvirt 11.3 | 2,672 requests, 6 drains, 40 faults, 41 commits | no objection |

**The three objections.** Since `0b98a037`, `vm list` keeps a domain that went down with its host, as `stopped`. The checker took that for a cluster that never became healthy, twice,
and for a guest in a rack that was called safe. Each of the four domains was shut off on one host after a loss of power there, and the drain named the one that it left.
The rules now allow such an entry only if libvirt has the domain shut off on that host, and in a safe rack only if the drain names it. `tests/checker/test_stopped_domains.py` has the cases that they still object to.

**The long pause.** It was cancelled, and the guest ran on at its source. The first guess was a compiler on the same cores, but that had ended 39 s before.
Both records were being made at once on the three cores. The guest's quiet stops, in which it only hashes its 48 MiB twice for the witness, took 1.2 and 1.7 s just before and after.
With the cores to itself, the same round of the same seed had no objection, and its longest pause was 1.8 s. That guest's quiet stop then took 0.17 s.
So the cores were starved, and the guest runs at a lower priority than the daemons. But the record does not show where the ten seconds went.

## The controls

About 140 commands and requests were tried on running clusters, many of them mistyped. Each bad value was refused with its cause.

| tried | result |
|---|---|
| `--max-slowdown 30%` for a writer that cannot move, with the coordinator killed in a throttle | the lab measured 25.6%, and the guest stayed |
| the same with the source's daemon killed | 25.5%. The report lacks the throttles of the killed attempt, and says that it lacks that attempt |
| the slow test of a domain that cannot move within its limit, on libvirt 11.3 | passed |
| `move-first`, `--to HOST` and the limit across a coordinator's death | all kept |
| `--to HOST` while that host is cordoned and dead | no guest and no definition went to another |
| reasons with newlines, escape sequences, quotes and Latin-1 | shown as text, with `?` for control characters. No metric has a reason |

## The older tests

Each changed or removed test was read, up to `81152320`. These are weaker:

- `Disks.APieceMustLieInItsFile` was removed, and no test gave its successor, `IncomingCopy::check()`, a bad offer. `c6bc84d8` adds one.
- `Simulator.SilenceInAPause` shares its ten seeds among three variants.
- `CapAfterASilence` now runs leaders and senders, and no whole moves.

## Not tried

- The controls' own tests with their code removed, and the scripts of `tests/defects`.
- A frozen host whose call is stuck while its leader changes, in a lab. That code was only read.
- Caps at which offers are joined, and guests large enough for the sweeps behind a transfer. That code, the codecs and the sockets' threads were only read.
- A QEMU that dies after Finish with its daemon, beyond the authors' test, whose five cases passed on libvirt 11.3. The proof rests on libvirtd reading QEMU's last events before its end.
- The order of arrivals under faults, a roll with `--max-slowdown` in a lab, the web page beyond its own test, KVM, and the checker's other runs.
