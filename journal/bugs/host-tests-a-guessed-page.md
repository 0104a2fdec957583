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
**The third fix.** The fingerprints and proofs of an isolated tenant have a secret of their own (`dedup/tenant_secrets.h`). The ledger tells it only to hosts that a guest of that tenant, or its staging, names.
A fetch still names the tenant by the public seed, and its holder looks the secret up. So a dedup server that names itself as the holder learns nothing.
A log that holds such pages has the secret beside them, for its mirror and for a restarted daemon, which have those pages anyway. The mirror of a domain's records has no pages, and gets no secret.
We had rejected this, since a host can get the secret by attracting one of those moves. But that gives it whole pages, which the promises allow, and the other hosts of the rack need not be given the same.
The other way was to keep those guests out of the index, as `--dedup host` does. A page would then cross once for each destination, against promise 5.
**What is still left.** The pages of tenants that share, for which no fix is possible. And a leader still sees a plan's samples of an isolated guest that is to move.

**The test.** `tests/defects/hostile/leader_samples_a_neighbours_pages.py`, `tests/defects/hostile/host_tests_a_guessed_page.py`, and `test_a_neighbour_can_test_its_guesses_at_an_arriving_guest_only_if_that_shares` in `tests/e2e/test_isolated_tenant.py`.
