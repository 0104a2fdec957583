# Deltas without a cache

**Problem.** Most writes change a few bytes, and a heavy writer's pages are sent several times. The
usual answer (QEMU's XBZRLE) keeps the old pages at the source. A guest of `deep` has 410 MB of hot
pages, its host has two such guests, and the daemon may use 584 MB in all.

**Options.**

| option | memory at the source | covers |
|---|---|---|
| a cache of old pages | 4,096 bytes a page | only pages that were known to be hot when they were sent |
| checksums of blocks, kept at the source | 64 bytes a page | the same, or 128 MB for each 8 GiB guest |
| checksums of blocks, sent by the destination with its pull | none | every page that is sent again |

The third was built. The destination has the old page anyway, in the guest's memory, and the 64 bytes
travel in the direction that a drain leaves idle. It costs precision: a change of one byte sends a
block of 256, about 120 bytes compressed, where XOR with the old page would send a dozen.

A guest could forge its own block's checksum. The rebuilt page then has the wrong name, is dropped, and
is sent whole.

**What they are worth.** `writers`, one run each:

| | drain over the floor | core bytes over the floor's | worst slowdown |
|---|---|---|---|
| with deltas | 1.27 | 1.26 | 14% |
| [without](../bench/variants/no-deltas.patch) | 1.83 | 1.81 | 41% |
