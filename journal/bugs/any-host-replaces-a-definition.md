# Any host replaces or removes any domain's definition
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** With only a domain's name, a hostile host forged or removed four of four definitions on another host, two of them of running domains.
**What caused it.** An error of libvirt's told it the UUID. A UUID with its dashes moved passed for another. A report of a death started any XML elsewhere, which was then defined over what was there.
**The fix.** The ledger takes only UUIDs as libvirt prints them, shows an error only to the hosts that a record names, and ignores a domain's reported death.
A host refuses a UUID that it has defined for itself. So a site that defines each domain on several hosts must set `replace-definitions`, and gives up this protection for stopped domains.
**The test.** `tests/e2e/test_hostile_domains.py::test_a_domain_takes_neither_the_definition_nor_the_disk_of_another`, and `tests/unit/ledger/domains_test.cc`
