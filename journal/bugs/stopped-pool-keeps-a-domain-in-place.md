# An optional volume of a stopped pool keeps a domain in place
Cause: stalls. State: fixed.

**Found by.** A developer, while fixing [the same for a deleted volume](deleted-optional-volume-keeps-a-domain-in-place.md).
**How it showed.** The drain said "its host cannot tell what it needs", although the domain could boot.
**What caused it.** libvirt looks up no volume in a stopped pool.
**The fix.** Such a volume counts as the file of that name in its pool's directory. A pool that is undefined, or has no directory, still keeps the domain in place: nobody can check what its volume will be.
**The test.** `tests/defects/belongings/stopped_pool_keeps_a_domain_in_place.py`
