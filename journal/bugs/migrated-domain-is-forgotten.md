# After `virsh migrate` a running domain is in no record for seconds
Cause: down. State: fixed.

**Found by.** The independent reviews of `3253054`, or the developer who fixed what they had found; which of them was not recorded.
**How it showed.** Its new host lost power in that time, and the domain was neither restarted nor reported.
**What caused it.** The old host's report removed the record, and the new host waited 5 s before it asked again.
**The fix.** If the new host has claimed the domain, the old host's report hands the record to it. Until the new host has seen the domain, which takes up to half a second, nobody can know where it went.
**The test.** `tests/unit/ledger/domains_test.cc::OneThatOthersHaveMigratedIsNeverWithoutARecord`
