# Marks of two restores of one backup are compared by revision
Cause: safe. State: fixed.

**Found by.** A developer, while mending [the order of marks](mark-of-a-store-given-up-ends-the-wait.md).
**How it showed.** A backup was accepted by one host, which then went off. It was restored again, accepted by the others, got another host, and was lost. At the third acceptance that host was unknown and silent, and its rack was called safe.
**What caused it.** Both restored stores count one loss, so their marks are ordered by revision. The first had gone further.
**The fix.** Each mark names the era, a random number, in which its store was accepted. Marks that differ in that are treated like those with different counts.
**Its cost.** One more record, and nine bytes in each call to the ledger and in its reply, once a store has been accepted. Such a case takes `--no-hosts-missing`.
**The test.** `AcceptedStoreTest.MarksOfTwoRestoresAreNotComparedByRevision`, `tests/defects/safe/marks_of_two_restores_are_compared.py`
