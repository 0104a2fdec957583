# An open `vm move` takes its guest again, and undoes a newer move
Cause: answers. State: open.

**Found by.** An independent review of the record of clients' requests.
**How it showed.** With no fault, `vm move web db --to A` had moved web, and was still sending db. `vm move web --to HOME` brought web back, and exited with 0. Seconds later the older drain moved it to A again. When the newer drain stayed open too, for another guest, the two passed web back and forth: 17 moves in about half a minute, each with its pause. The newer command still exited with 0.
**What caused it.** `is_routed_from()` in `ledger/rules/routes.h` holds whenever a guest is on its route's source, even if that drain has moved it already. `contested_guest()` lets the newer request in, since the guest is not on that source just then. `uncordon --return` uses the same routes (only read).
**The test.** `tests/defects/routes/open_move_takes_its_guest_again.py`
