# Two hostile hosts have a third host's pages put into a guest of theirs
Cause: hostile. State: open.

**How it showed.** One listed the fingerprints of a neighbour's guest. The other, while it was drained into that rack, offered them, and the destination placed those pages. To read them, one of the two must later hold that image.
**What caused it.** A fingerprint is both the key of the rack's index, which any of its hosts may serve, and all that a source must know to have a page placed.
**What was tried.** Nothing was built. The index cannot be given another key that is derived from the fingerprint, since a few bytes are found again by trying. The source could prove that it knows each page's whole digest,
but the destination stores pages as they are found, and can check such a proof only once it has all of an offer's. That needs another order of work in `transfer/`.
**The test.** `tests/defects/hostile/two_hosts_read_a_third_hosts_pages.py`
