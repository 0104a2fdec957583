# A source lets its kept definition start while the guest runs elsewhere
Cause: doubled. State: fixed.

**Found by.** An independent review of the fixes to the handover.
**How it showed.** A source [kept a domain's only definition](arrived-domain-that-is-migrated-on-loses-its-definition.md). The domain was migrated once more, or its host left the cluster. `virsh start` on the source then ran it twice.
**What caused it.** Every report that a host no longer had the domain was taken for a stop. That fix had brought this bug.
**The fix.** Neither a host that leaves nor one that had not yet taken the domain up has seen it stop. The source then keeps its guard.
**The test.** `tests/defects/arrival/only_definition_loses_its_guard.py`
**Later.** `tests/e2e/test_domain_unsettled.py` has replaced `only_definition_loses_its_guard.py`.
