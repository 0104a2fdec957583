# Hostile replies, orders and pages under the sanitizers

`tests/fuzz/replies.py` had run only against a release build, where a use after free can pass unseen. Nothing spoke the protocol of pages wrongly to a whole daemon.
So `replies.py` now also pulls and acknowledges pages wrongly, as a destination, and `pages.py` is a hostile source.

Both ran against a `gangwayd` that was built with `-DGANGWAY_SANITIZE=address,undefined` from a78ffbf, with the leak checker off. No daemon died, and no sanitizer reported anything.

| script | seeds, and seconds of each | spoilt messages |
|---|---|---|
| `replies.py`, as a source rack's leader | 1 (60 s), 3 (120 s) | 10,800 orders, 370 views, 2,000 replies about the ledger's calls, 290 grants |
| `replies.py`, in the destination rack | 2, 4 (120 s) | 4,800 grants, 420 answers of the index, 235 replies to offers, 170 pulls, 190 acknowledgements, 55 fetches |
| `pages.py` | 3, 4 (120 s) | 290 moves, with 740 offers, 220 replies with pages and 670 steps out of order. 1,550 sound pulls were stored |

A move ends at its first fault, so `pages.py` gets through few messages: opening a move takes most of a second. Its first version never told the leader that a move was over, and
got eight moves in two minutes. `move_fuzzer` covers the same parsers far more often, but without their order.

Each of libFuzzer's targets ran for 180 s, on a machine under load, and found nothing.

| target | `configuration` | `ledger` | `move` | `qemu_stream` | `similarity` | `vault` | `wire` |
|---|---|---|---|---|---|---|---|
| inputs | 131,080 | 43,780 | 3,062,918 | 255,442 | 4,836,681 | 162,091 | 5,527 |

**Not reached.** The labs have emulated guests, so no spoilt `DomainOffer` or answer about libvirt's domains was sent. `pages.py` never sends the right root, and so never hands a guest over.
