# `--shut-down` stops a guest that could move, or whose rack stays unsafe
Cause: down. State: fixed.

**Found by.** An independent review of the maintenance commands of `67402373`.
**How it showed.** A hook's veto pressed a power button. So did a drain beside a silent host, or beside a domain that had just been suspended.
**What caused it.** Any refusal counted, and the drain went by its cached guests.
**The fix.** Each guest needs an obstacle that the dry run finds, and its host must say that it runs. `why_not_safe()` must then find the rack safe without them, on new evidence.
**The test.** `tests/defects/shutdown/hooks_veto_gets_a_movable_domain_shut_down.py`, `tests/defects/shutdown/shut_down_although_another_domain_stays.py`, `tests/defects/shutdown/guest_is_shut_down_beside_a_just_suspended_one.py`
