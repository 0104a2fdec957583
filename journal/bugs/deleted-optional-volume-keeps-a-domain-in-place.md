# A deleted optional volume keeps a domain in place
Cause: stalls. State: fixed.

**Found by.** An independent review.
**How it showed.** The drain said "its host cannot tell what it needs", although the domain could boot.
**What caused it.** A volume that libvirt does not know has no path.
**The fix.** Such a volume counts as a missing file in its pool's directory, so the destination still checks that it may be read. [A stopped pool](stopped-pool-keeps-a-domain-in-place.md) came later.
**The test.** `tests/defects/belongings/deleted_optional_volume_keeps_a_domain_in_place.py`
