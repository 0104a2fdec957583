# Marks of two restores of one backup are compared by revision
Cause: safe. State: open.

**Found by.** A developer, while mending [the order of marks](mark-of-a-store-given-up-ends-the-wait.md).
**How it showed.** A backup was accepted by one host, which then went off. It was restored again, accepted by the others, got another host, and was lost. At the third acceptance that host was unknown and silent, and its rack was called safe.
**What caused it.** Both restored stores count one loss, so their marks are ordered by revision. The first had gone further.
**What was tried.** Nothing was built. Marks of different eras could be held in doubt, but a host that was merely off has one too, and its return must not need an administrator. Left to try: a random number for each acceptance, in each mark.
**The test.** `tests/defects/safe/marks_of_two_restores_are_compared.py`
