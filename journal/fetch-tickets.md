# Showing a holder that a page was offered

## The problem

A fetch needed only a fingerprint. Every host serves a part of the index, so every host learns fingerprints, and they are
short enough to guess. In [the second review](second-review.md), the destination of one guest read 100% of two guests that
shared no page with it. Knowing an id was a permission.

## The options

Only the last was built. The figures for the others are estimates.

| option | on the core | why not |
|---|---|---|
| More keyed bytes of each digest, which appear only in offers and fetches | 4 bytes or more for each page | It doubles the offers. The predictor must learn the bytes too. A wrong guess and an honest collision look alike, so a limit on guesses could make a page cross twice |
| The source signs each offer with Ed25519, under a key in the move's record | 64 bytes for each offer | Each holder verifies for about 0.1 ms, also in a pause. Holders need each move's key, so the first fetch of each move waits for the ledger |
| **The source adds a MAC, under a key that the destination is never told** | 18 bytes for each offer, and for each reply with shared bases | Chosen |

A MAC is enough, although those who check it could also make it, because a ticket is good only with the destination's certificate.
So a neighbour gains nothing from knowing the key.

The key is derived from the drain's `order_key` and the destination's name. Nothing new is stored, so restarts, retried moves and
changes of leader do not affect it. It needs no new call either. The source gets it in the answer to `OpenMove`, and a holder gets
it in the answer that already says what the destination may fetch.

The ticket covers the seed and the expanded fingerprints, so the predictor and the retry after a collision are unchanged.
Covering the seed also ends another attack: a fetch under a wrong seed made the holder forget those pages.

## What it costs

Each fetch carries the whole list of its offer, at most 8 KiB inside the rack, and the holder hashes that list. An offer of 1,024 pages
that is fetched evenly from 32 holders thus adds 6% to the bytes that they send and hash. One that is fetched in four full
frames adds 0.8%. The MAC of 8 KiB takes 7 µs (`openssl speed`). No drain was timed. Holders keep no cache of tickets.

## What is left

- A destination and one of its neighbours can together make tickets. With signatures, the second host would have to be its source.
- A ticket names fingerprints, and not digests. A host that also controls an arriving guest can search for pages whose fingerprints
  collide with those that it wants. Longer fingerprints make that search longer.
- A hostile source can still have a page put into the guest that it sends, and test guesses about its blocks.
- A source that sends a wrong ticket stalls its move, and other moves to that host that wait for the same pages. It could already do so by not answering a pull.
- A holder sees all the fingerprints of an offer, in order, and not only those that it is asked for.
- A host needs no ticket to fetch from itself.
