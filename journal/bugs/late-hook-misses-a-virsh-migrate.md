# A late hook misses a `virsh migrate`
Cause: answers. State: fixed.

**Found by.** An independent review.
**How it showed.** A source's daemon returned after `virsh migrate` had taken the guest on. Its `after_move` named the move's destination.
**What caused it.** The hook was told a verdict, and no host was asked.
**The fix.** A source that has lost, and has that hook, asks the coordinator. That asks the keeper of the domain's last move whether it runs the domain, and if not, each other host that lists it.
Such a source now waits for a coordinator before it removes its move file. If the keeper is silent, its verdict stands, so no other host can claim the domain then.
**The test.** `tests/defects/answers/late_hook_misses_a_virsh_migrate.py`
