# A pause before the root waits for the store if libvirtd restarts in it
Cause: paused. State: fixed.

**Found by.** A developer or an independent reviewer; who was not recorded. Commit `52ceab2` first describes it.
**How it showed.** libvirtd was killed in a quiet stop, while the store had no majority. It was back at once, and the domain stayed paused until the store was.
**What caused it.** The source tried to resume the guest once, and again only after the ledger had answered.
**The fix.** It tries once a second while it waits, as long as it has sent no root. A daemon that has itself restarted in a quiet stop still asks the ledger first.
**The test.** `tests/e2e/test_held_copies.py::test_a_pause_before_the_root_ends_without_the_store_though_libvirtd_restarts_in_it`
