# A host can test whether a neighbour has a page that it has guessed
Cause: hostile. State: partly fixed.

**Found by.** A developer, while writing the threat model. Another found the way by samples, while writing a test for it.
**How it showed.** With no drain open, a rack's leader got 32 bits of the digest of every page of a neighbour's guest. During a drain into its rack, any host confirmed its guesses of an isolated tenant's pages by the fingerprints that a neighbour listed.
**What caused it.** A host gave its leader whatever samples that asked for. And every host of a rack serves a part of the index, and knows the key of the drain's fingerprints.
**The fix.** A host answers only a survey that the coordinator has signed, and only once (`ledger/rules/questions.h`). So a leader sees samples only when a drain is planned, and of at most one page in 32.
**The cost.** 8 bytes for each host in each survey.
**What is left.** The fingerprints, while a drain may enter the rack. For tenants that share pages no fix is possible: a destination must learn that a neighbour has a page, in order not to pull it.
An isolated tenant's could have a key of their own. But each host that runs one of its guests needs that key, and a host names its own domains' tenants, so it would get the key by asking. Administrators would have to choose each tenant's hosts first, which was not built.
Three more ways were worked out by reading, and none was built:
- A key that the ledger gives only to the ends of that tenant's moves. But a fetch carries its seed, and a dedup server can name itself as the holder, and so be sent that seed. Mirrors need it too.
- Listing no isolated guest in the index, and sampling none. That closes it for guests that stay, but their tenant's arriving guests then pull pages that the rack has.
- The same, only for the tenants that the drain does not move. That costs no page, and would pass the script. The gang and the survey must then name those that it moves. It is the next step, and leaves the moving tenants exposed.

**The test.** `tests/defects/hostile/leader_samples_a_neighbours_pages.py`. For what is left, `tests/defects/hostile/host_tests_a_guessed_page.py`.
