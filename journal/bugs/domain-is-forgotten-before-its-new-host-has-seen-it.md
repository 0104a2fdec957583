# A domain is forgotten if its new host fails just after `virsh migrate`
Cause: down. State: open.

**How it showed.** In the check of the promises, a domain's new host lost power 0.3 s after the domain had left the list. The domain stayed shut off when the host returned, and was in no list and no event.
**What caused it.** The old host's report removes the record, unless the new host has claimed the domain by then. Its daemon had not yet seen it.
**What was tried.** [Handing the record over](migrated-domain-is-forgotten.md) shortened that time from seconds to under one, while that daemon is up. The old host could keep the record, or log an event, when a domain leaves by a migration.
**The test.** `tests/defects/down/domain_is_forgotten_before_its_new_host_has_seen_it.py`
