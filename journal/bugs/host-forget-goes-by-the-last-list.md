# `host forget` goes by a silent host's last list
Cause: safe. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** A host that ran a domain was forgotten, and its rack was called safe. A drained and renamed host could not be forgotten after a change of coordinator.
**What caused it.** The check read the cached inventory.
**The fix.** It needs a stored drain that found the host empty under its present cordon, or `confirm-off` and a silent address, or the same machine under a new name.
**The test.** `tests/defects/safe/forgotten_host_runs_a_guest_in_a_safe_rack.py`, `tests/defects/safe/renamed_host_cannot_be_forgotten.py`
