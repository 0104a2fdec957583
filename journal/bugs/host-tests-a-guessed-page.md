# A host can test whether a neighbour has a page that it has guessed
Cause: hostile. State: partly fixed.

**Found by.** A developer, while writing the threat model. Another found the way by samples, while writing a test for it.
**How it showed.** With no drain open, a rack's leader got 32 bits of the digest of every page of a neighbour's guest. During a drain into its rack, any host confirmed its guesses of an isolated tenant's pages by the fingerprints that a neighbour listed.
**What caused it.** A host gave its leader whatever samples that asked for. And every host of a rack serves a part of the index, and knows the key of the drain's fingerprints.
**The fix.** A host answers only a survey that the coordinator has signed, and only once (`ledger/rules/questions.h`). So a leader sees samples only when a drain is planned, and of at most one page in 32.
**The cost.** 8 bytes for each host in each survey.
**What that left.** The fingerprints, while a drain may enter the rack. For tenants that share pages no fix is possible: a destination must learn that a neighbour has a page, in order not to pull it.
An isolated tenant's could have a key of their own. But each host that runs one of its guests needs that key, and a host names its own domains' tenants, so it would get the key by asking. Administrators would have to choose each tenant's hosts first, which was not built.
**The second fix.** An isolated guest that already runs in a rack is in no index, and answers no search for samples. Its tenant's arriving guests therefore pull pages that it has, once for each rack.
A destination's daemon that restarts no longer finds pages in isolated guests that have arrived. A tester saw 2,991 counted resends for that, against 1.
**What is still left.** The fingerprints and samples of isolated guests that move. Two ways were examined:
- Keeping those out of the index too. That is what `--dedup host` does, and with it a page crosses once for each destination, against promise 5. So the tenant would need one destination in each rack.
  That refuses a tenant which is larger than a host, or whose guests must be apart, and a redirect would still send pages again.
- A key that the ledger gives only to the ends of that tenant's moves. A dedup server can name itself as a holder, and is then sent the fetch. Even without the seed, its proofs test a guess, so they need the key too.
  Then a mirror can serve nothing, or has the key. And a host that wants the key can attract one of those moves by claiming room, which gives it whole pages.

**The test.** `tests/defects/hostile/leader_samples_a_neighbours_pages.py` and `tests/defects/hostile/host_tests_a_guessed_page.py`. For what is left, `tests/defects/hostile/host_tests_a_guessed_page_of_an_arrival.py`.
