# The repeat of a request that joined a move starts a new drain, and undoes a newer move
Cause: answers. State: open.

**Found by.** An independent review of the record of clients' requests.
**How it showed.** `POST /v1/drains` with `guests` and a `request_id` joined an open move. Once that had ended, a repeat got a new drain. That happened twice in one random record: one first result was `INCOMPLETE`, and its repeat got `DRAINED`. If the guest has been moved on meanwhile, the repeat moves it back. It takes no fault.
**What caused it.** A request that joins is remembered only by its event, and an event needs a write. [An earlier fix](repeated-request-that-joined-reports-nothing.md) has `start_drain()` write the cordons of the request's places again. A move has no places, so nothing is written.
**The test.** `tests/defects/answers/repeat_of_a_joined_move_moves_its_guest_again.py`
