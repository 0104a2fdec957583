# A host rewrites the definition of a domain that it then gives back
Cause: hostile. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `4be10ab` first describes it.
**How it showed.** A host that was told to restart a domain, or had just been handed one, could replace its saved XML and keep its digest. It then reported a failure, and the record went back to its former owner with that XML, which the next restart or move would use. An independent review found it in the ledger's rules.
**What caused it.** Any owner could redefine its domain, even one that it had not run. A destination could also call a domain's image restorable, which let the record return to the source later still.
**The fix.** The ledger takes no new definition, and no mark as outdated, while a domain boots or its arrival is awaited. A domain's image is never restorable. An honest destination publishes a change once it has reported the arrival, some milliseconds later.
**The test.** `tests/unit/ledger/domains_test.cc::AHostThatHasNotRunOneCannotRewriteIt` and `NoDestinationCanCallTheImageOfOneRestorable`
