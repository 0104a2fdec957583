# Dead domains' needs stop every drain of domains
Cause: hostile. State: fixed.

**Found by.** The independent reviews of `3253054`.
**How it showed.** A host left 400 records with 250 CPUs each, and one need whose refusal was not UTF-8. No domain was drained afterwards, although the host was revoked.
**What caused it.** The coordinator asked about all waiting domains together, and one bad text spoilt a host's whole answer.
**The fix.** A domain may need one CPU, each owner gets only a part of each round of questions, and the text is mended. A host with hundreds of domains takes a few more rounds.
**The test.** `tests/defects/hostile/needs_of_dead_domains_stop_all_drains.py`
**Later.** `needs_of_dead_domains_stop_all_drains.py` was deleted with the feature that it tested.
