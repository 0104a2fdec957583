# Two hostile hosts have a third host's pages put into a guest of theirs
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `d3dbad8` first describes it.
**How it showed.** One listed the fingerprints of a neighbour's guest. The other, while it was drained into that rack, offered them, and the destination placed those pages. If the first was that destination, it could fetch them with the other's ticket.
**What caused it.** A fingerprint is both the key of the rack's index, which any of its hosts may serve, and all that a source had to know to have a page placed.
**The fix.** A source sends 4 more bytes for each page and each shared base, made from its digest and the names of both ends. Whichever host has the page checks them before it gives it away.
A wrong proof leaves the page out, and an honest source then offers it under another fingerprint, as after any collision. It costs 0.1% of the memory that is not zero, even among clones, whose fingerprints cost next to nothing.
The cost was not measured in the benchmarks, and a dry run still reckons with 8 bytes to offer a page. It changes protocol 6.
**The test.** `tests/defects/hostile/two_hosts_read_a_third_hosts_pages.py`, `tests/e2e/test_isolated_tenant.py::test_nor_does_a_source_in_another_rack_that_has_guessed_every_page` and `tests/e2e/test_hostile_peers.py::test_a_destination_is_served_only_the_pages_that_were_offered_to_it`
