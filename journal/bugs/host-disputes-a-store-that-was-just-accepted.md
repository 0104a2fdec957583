# A host disputes a store again just after `store accept`
Cause: store. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `a78ffbf` first describes it.
**How it showed.** `test_an_older_store_is_obeyed_only_once_it_is_accepted` failed once: a second after the acceptance, one host disputed the store anew.

**What caused it.** The acceptance named one exact mark. By the logs, that came from a call which the host had sent a moment before its mark last rose.

**The fix.** An acceptance covers every mark of that host in the same era of the lost store.

**The test.** `tests/integration/ledger/service_test.cc`, `AnAcceptanceCoversEveryMarkOfTheLostEra`
