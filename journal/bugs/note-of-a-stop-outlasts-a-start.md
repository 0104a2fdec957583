# The note of a stop outlasts a start that the hook has missed
Cause: down. State: fixed.

**Found by.** A developer, who reproduced a suspicion from an independent review.
**How it showed.** The store was down. A domain was stopped, a tool removed libvirt's hook, and the domain was started again. The note of its stop stayed, so after a loss of power it would have been left off.
**What caused it.** A list of libvirt's may be older than a stop, so the daemon took only the hook's word for a later start.
**The fix.** A list also counts if the same stop was noted before the list was asked for (`DomainWatcher::note_stops`).
**Its cost.** Two more looks at a file for each list, while a domain has stopped and the ledger has not heard of it.
**The test.** `tests/defects/down/note_of_a_stop_outlasts_a_start_without_the_hook.py`
**Later.** `note_of_a_stop_outlasts_a_start_without_the_hook.py` was deleted with the feature that it tested.
