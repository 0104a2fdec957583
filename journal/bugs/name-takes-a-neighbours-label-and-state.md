# A domain's name takes a neighbour's label, and hides its state
Cause: answers. State: fixed.

**Found by.** An independent review of the clients.
**How it showed.** "My DB" is listed as `My_DB-` and a suffix. A neighbour took that very name. `vm label --isolated` then reached either, and "My DB" was listed as running while it was suspended.
**What caused it.** The host matched labels, standstills, foreseen refusals and samples by name.
**The fix.** The first three go by UUID. A survey gives such a name to the domain for which Gangway has made it.
**The test.** `test_a_domain_that_takes_its_neighbours_listed_name_takes_nothing_else` in `tests/e2e/test_domain_tenants.py`
**The cost.** `LabelDomain.guest` and the keys of `LibvirtAnswer.unmovable` hold UUIDs from protocol 9 on.
