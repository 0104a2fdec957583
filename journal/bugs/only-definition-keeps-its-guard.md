# A source keeps a guarded definition that is no longer needed
Cause: arrival. State: gone with its feature.

**Found by.** An independent review of the fixes to the handover.
**How it showed.** A source [kept a domain's only definition](arrived-domain-that-is-migrated-on-loses-its-definition.md), and the domain stopped before its new host had reported it. It was started again there, with a definition. The source kept its own, and refused to start or receive that domain.
**What caused it.** The record went, and left word for the source to keep its guard. A later record knows nothing of that word.
**What was tried.** Dropping the guard whenever the record goes. That [can run the guest twice](only-definition-loses-its-guard.md), which is worse. The source cannot see whether the new host has a definition, so it keeps its own until `virsh undefine`.
**The test.** `tests/defects/arrival/only_definition_keeps_its_guard.py`
**How it ended.** A domain is defined at its destination before it runs there, and nothing guards a definition once its move is settled. `tests/e2e/test_domain_unsettled.py` has the case.
