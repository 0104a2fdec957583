# A hostile host's mark outranks the honest ones
Cause: hostile. State: fixed.

**Found by.** A developer, who tried a suspicion that a review had listed.
**How it showed.** In an integration test, a backup lacked a host. One host disputed it with a huge revision, and with the backup's own set of hosts, or with none. After the acceptance nothing waited for the missing host, so its rack could be called safe.
**What caused it.** Of the marks of one loss, only that with the highest revision counted, and nobody can check a revision of a store that is lost.
**The fix.** A mark is outdated only if two hosts have brought later ones in one acceptance. The store keeps how far two have reached: a first attempt did not, and a host that returned late [began the wait again](../../tests/defects/safe/repeated_acceptance_of_a_backup_waits_for_ever.py). Any other that has a third set of hosts leaves the set in doubt, as [a mark of another restore](marks-of-two-restores-are-compared.md) does. A mark that names no hosts outranks none.
**Its cost.** One more record. `--no-hosts-missing` is also needed if a host brings a mark from before the set of hosts last changed, and only one host has brought a later one.
Two hostile hosts together can still end the wait, and so can one if no honest host has a mark of the last set.
**The test.** `AcceptedStoreTest.OneHostsHugeRevisionDoesNotOutrankTheOthers`, `OneHostsHugeRevisionDoesNotEndTheWait` and `TwoHostsOutrankAnOlderMark`
