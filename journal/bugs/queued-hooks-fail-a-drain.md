# Hooks that take turns fail a drain that has moved every guest
Cause: answers. State: fixed.

**Found by.** A review of the clients.
**How it showed.** With 20 domains, and an `after_move` that took 40 s of its 45, the drain exited with 3: "still tidying up".
**What caused it.** A host runs eight hooks at once, and a drain waited one minute for all its hosts.
**The fix.** That minute begins again whenever one more end of a move is settled.
**The test.** `test_a_drain_waits_for_hooks_that_take_turns`, which takes over two minutes, and so is in the campaign `slow-tests`.
