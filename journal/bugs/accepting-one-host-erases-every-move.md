# Accepting one host erases every open move
Cause: paused. State: fixed.

**Found by.** An independent review of the store.
**How it showed.** A host with another cluster's mark was accepted during a drain. A move between two other hosts got no outcome.
**What caused it.** Any first dispute was taken for a loss of the store.
**The fix.** While other hosts trust the store, one host's acceptance drops only its own moves.
**The test.** `tests/integration/control/restored_store_test.cc`, `tests/defects/store/accepting_one_host_erases_every_open_move.py`
