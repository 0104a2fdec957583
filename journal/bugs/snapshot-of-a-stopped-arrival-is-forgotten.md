# A snapshot of an arrived domain is forgotten if the domain stops before it is defined
Cause: boot. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** A destination's daemon died just after the resume. The domain got an external snapshot, and was then stopped. The next daemon defined it on its base image, and booted that.
**What caused it.** The definition followed only the disks of a domain that still ran, and libvirt forgets a transient domain that stops.
**The fix.** libvirt's hook keeps the last XML of such a domain in `/run/libvirt/gangway`, and the definition follows that (`guard.cc`, `kept.cc`).
**Its cost.** None.
**The test.** `tests/defects/boot/snapshot_of_a_stopped_arrival_is_forgotten.py`
**Later.** `tests/e2e/test_domain_early_definition.py` has replaced `snapshot_of_a_stopped_arrival_is_forgotten.py`.
